# full-folder-take-blames-task

Status: fixed.

**Found by** the independent test of the fixes to takes and to undo, by a model.

**How it showed.** The workers' folder was at its quota of bytes. Each take named a sound task, and told the agent to shorten or delete it. An agent that obeyed would empty the queue.

**Cause.** The fix of [large-task-blocks-takes](large-task-blocks-takes.md) gave one advice for every shard that cannot be moved.

**Fix.** Over a quota, the advice is to finish the work in the full folder. The refusal still names a task that does not fit. A second test found the like under a quota of shards, where the advice was to delete other workers' tasks.

**Cost.** None.

**Test.** `TestATakeIntoAFullFolderAdvisesNoHarmToATask` in `internal/node`.
