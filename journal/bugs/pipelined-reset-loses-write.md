# pipelined-reset-loses-write

Status: fixed.

**Found by** the independent test of recorded histories, by a model.

**How it showed.** A PUT that was pipelined behind a reset left no read of its own write, and a later stale commit passed, 9 times of 9.

**Cause.** It was dated before the reset, so it was taken for the earlier agent's.

**Fix.** A commit that may have arrived on either side of a reset leaves a read that counts and permits no write. The script now shows 0 of 9.

**Siblings.** A read from before the reset no longer permits the pipelined write either.

**Cost.** Such an agent must fetch its own write before it overwrites it.

**Test.** `TestWriteThatMayHaveFollowedAResetIsARead` in `internal/node`, and `TestWritePipelinedBehindAResetIsARead` in `internal/server/httpapi`.
