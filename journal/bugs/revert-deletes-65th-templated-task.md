# revert-deletes-65th-templated-task

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** Of 100 moved tasks of one form, the revert deleted the only copy of the 90th, and held the first 64.

**Cause.** The first fix indexed a piece for 64 holders only, and still divided by all pieces.

**Fix.** Rare pieces choose the likely sources, and those are compared in full. See [moves](../moves.md#which-side-asks).

**Cost.** None.

**Test.** `TestTasksOfOneFormAreToldApart` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
