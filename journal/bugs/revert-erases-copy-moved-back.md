# revert-erases-copy-moved-back

Status: fixed.

**Found by** the property test of reverts, written by a model, in one of 1,500 histories.

**How it showed.** The session copied a shard, and another agent then deleted the source. The session moved its copy back to that name, and the revert deleted it there, so that no shard had the text.

**Cause.** Text that came back to its own shard never counted as moved. That lets a revert undo a session which has merely brought back what others had removed.

**Fix.** It counts as moved if one of the session's earlier versions of another shard had it. Holding every such shard was weighed, and would leave most stale overwrites in place. A version that has been trimmed shows nothing.

**Cost.** Where text has come back, the command fetches the session's earlier versions too.

**Test.** `TestARevertKeepsACopyThatHasMovedBackToItsSource` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
