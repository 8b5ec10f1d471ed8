# revert-loses-second-of-merged-tasks

Status: fixed.

**Found by** the independent test of the fixes to takes and to undo, by a model.

**How it showed.** The session merged two tasks of one form into one shard, and another agent used the second's name again. The revert deleted the merged shard, and so the second task.

**Cause.** The first task explained all the words that the two had in common. The few that were left were under a third of the second.

**Fix.** Text that an earlier source explains counts neither for nor against a later one. A sibling: if another agent had gone on with the merged shard, only its first task stayed closed. Now all do.

**Cost.** If others have changed an archive that the session created, no task in it is brought back. The plan says so.

**Test.** `TestARevertKeepsEachOfSomeMergedTasks` and `TestARevertReopensNoTaskOfAFinishedBatch` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
