# revert-reopens-task-finished-in-preview

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** About a tenth of the tasks that agents finished during a revert ended both open and done.

**Cause.** The plan compared a shard's current text, which had gone by then.

**Fix.** What a shard has gained is read at the session's own version.

**Cost.** None.

**Test.** `TestARevertReopensNoTaskThatIsFinishedWhileItPlans` in `cmd/readgate`.
