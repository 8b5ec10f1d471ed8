# parallel-takes-reject-each-other

Status: fixed.

**Found by** an independent review of the code, by a model.

**How it showed.** A session read `open/a`, and sent two takes from `open/` at once. One got `open/a`. The other got `stale_read` for it, against rule 12, though `open/b` was free.

**Cause.** Both had chosen `open/a`. The loser's reads were judged before its choice was looked at again, and rule 12 excuses no commit that deletes the shard which its sibling has moved.

**Fix.** A take whose choice its own session has overtaken chooses again before it is rejected.

**Test.** `TestParallelTakesOfASessionGetDifferentShards` in `internal/server/httpapi`.
