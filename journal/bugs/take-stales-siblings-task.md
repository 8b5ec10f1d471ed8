# take-stales-siblings-task

Status: fixed.

**Found by** the independent test of parallel calls and connectors, by a model.

**How it showed.** In one turn a session filed a task and took it. Its next commit got `stale_read` for the task's old name. A take beside the delete that freed its new name got `stale_read` itself.

**Cause.** The read that a parallel write had left moved on with an append or an add, but not with a take's delete. And a take's create counted as throwing away the parallel commit's work.

**Fix.** That read moves on with the delete too. Rule 12 holds for the new name, which a take uses only if it is free.

**Cost.** None.

**Test.** `rule12-parallel-refusals.txt` in `internal/gateway/testdata`.
