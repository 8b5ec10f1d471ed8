# revert-misses-paste-in-busy-shard

Status: fixed.

**Found by** the independent test of the fixes to takes and to undo, by a model.

**How it showed.** The session pasted a task into its log, and wrote the log over 64 times more after that read had ended. The source was deleted, and the revert erased the paste.

**Cause.** Only the reads of a shard's first and last 64 commits were looked at.

**Fix.** The bound is gone.

**Cost.** Two calls for each commit to a shard with unexplained text.

**Test.** `TestARevertKeepsAPasteThatManyCommitsFollowed` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
