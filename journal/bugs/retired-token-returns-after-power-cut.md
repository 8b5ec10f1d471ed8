# retired-token-returns-after-power-cut

Status: fixed.

**Found by** the independent test of the stores and upgrades, by a model.

**How it showed.** The hosts lost power 0.1 s after `token retire` had succeeded. A node that had confirmed it, and still had the old token in its file, started without a quorum and took that token for its status, profiles and a vouch.

**Cause.** `tokens.json` was synced before its rename, and its directory never. That is the mistake of [unsynced-secrets](unsynced-secrets.md) again: each caller of `renameio` had to remember that step.

**Fix.** Package `durable` replaces or renames a file and syncs its directory. The linter forbids `renameio` and a bare rename anywhere else outside tests.
Five renames are excepted, each with its reason: three between directories, the reuse of a blob segment, and a note that no boot outlives.

**Cost.** One more sync on each node for a change of the tokens.

**Test.** `TestTheSavedTableOutlivesALossOfPower` in `internal/server/access`.
