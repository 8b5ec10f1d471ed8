# advised-log-shares-tasks

Status: fixed.

**Found by** the independent test of the fixes to merges, by a model.

**How it showed.** Agents claimed by adding "ann takes task-4", and `log` was advised with no id. 30 of 40 claims were then double.

**Cause.** That of [advised-list-shares-ids](advised-list-shares-ids.md).

**Fix.** The same. `task-4` and `task_4` are also taken for ids, so a log whose claims differ is advised with their pattern.

**Test.** `TestOnlyADeclarationThatSafelySavesTheLossesIsAdvised` in `internal/server/waste`.
