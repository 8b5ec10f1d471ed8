# revert-undoes-nothing-of-templated-tasks

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** Forty tasks shared a line. One was finished, and the revert reopened none of the other 39. The release before reopened them.

**Cause.** The first fix linked a source to every shard that had one of its long lines.

**Fix.** Text that one source explains links no other. See [moves](../moves.md#which-side-asks).

**Cost.** None.

**Test.** `TestTasksOfOneFormAreToldApart` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
