# revert-misses-outside-sources

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** The session had copied a shard that another agent then emptied, or deleted and used again. The revert erased the copy. So it did if the copy was added to a shard that existed.

**Cause.** Only the reads of a shard's creating commit were looked at, and only sources that were deleted now.

**Fix.** Any shard with unexplained text has the reads of its commits looked at. Any of those that has changed may be a source.

**Cost.** A call for each such commit, and for each shard read. A first form looked at 65 commits at most, and [missed a paste](revert-misses-paste-in-busy-shard.md).

**Test.** `TestARevertKeepsTextThatOthersHaveSinceTakenFromItsSource` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
