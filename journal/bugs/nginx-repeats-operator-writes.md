# nginx-repeats-operator-writes

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** A node applied an operator's `put` and died before it answered. An agent appended to the shard. nginx repeated the `put` on another node, which wiped the append out.

**Cause.** nginx repeats a PUT or a DELETE even without `non_idempotent`, and the operators' routes ignored the key that it sends.

**Fix.** The routes that write shards take `Proxy-Idempotency-Key` and `Idempotency-Key`, as agents' do. The commands send a key of their own, so the write is applied once behind any proxy.
`rm` leaves it to its commit to ask whether the shard exists, so its repeat gets the first outcome and not a 404. A repeated `revert` would go back another version, so it gets 422, and is told that it was applied.

**Siblings.** `import --overwrite` sent a batch again after a 503, which could undo a commit made in between; each batch now has a key. A repeated `token revoke` gets 404 though the token is revoked.
A repeated `token issue` makes a second token whose secret nobody has. A change of settings has no key, but neither shipped proxy repeats a PATCH.

A later test found that the commands' key needed [a header of its own](proxy-replaces-imports-key.md), and that a quoted key was taken for another key here.

**Cost.** Each such write, and each batch of an import, leaves a 16-byte hash in later backups.

**Tests.** `TestAnOperatorsWriteThatIsRepeatedIsAppliedOnce` and `TestAnImportThatAProxyRepeatsUndoesNoLaterCommit` in `internal/cli/transfer`.
