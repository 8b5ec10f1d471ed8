# import-and-quota-take-token-names

Status: fixed.

**Found by** the independent test of the fixes to credentials, by a model.

**How it showed.** `import` stored a shard with a token in its name. `cluster set --quota TOKEN=5/s` stored the token, and showed it with the settings.

**Cause.** The fix of [token-as-access-key-is-published](token-as-access-key-is-published.md) missed both routes.

**Fix.** One check covers the names in an operator's requests: tokens, epochs, `put`, each batch of an import, and every setting. The siblings were `--parts`, `--valid`, the `--session-` settings and `--leader-zone`.

**Not done.** A restore brings back whatever was stored. Settings that are given as flags of `up` or of a node are not looked up. A token that an earlier release has stored as a name must be revoked.

**Cost.** An import stops at the batch that has such a name.

**Test.** `TestImportsAndSettingsTakeNoTokenAsAName` in `internal/server/httpapi`.
