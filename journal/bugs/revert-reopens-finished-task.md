# revert-reopens-finished-task

Status: fixed.

**Found by** the independent test of everyday use, by a model.

**How it showed.** A session took a task, and another agent finished it and moved it on. The revert said of the taken name that it was as it had been, and created the open task again.

**Cause.** A shard that the session had created and another had deleted counted as undone. And a link went only one way: a source that was left held its copy, but not the reverse.

**Fix.** A shard that another agent has deleted is reported as changed by that agent. The source of a whole move stays deleted if its new name is left. A deletion by an operator's command still counts as undone, so a task comes back after `readgate rm` or an interrupted revert.

**An option that lost.** To hold every source of a shard that is left would bring back nothing of an agent that deletes a shard and appends to a shared log in each commit. So only a shard that the session created has an origin.

**Cost.** An operator who does want such a task open again runs `readgate revert SHARD`.

**Test.** `TestARevertReopensNoTaskThatAnotherHasGoneOnWith` and `TestARevertBringsBackATaskWhoseCopyTheOperatorHasRemoved` in `cmd/readgate`.
