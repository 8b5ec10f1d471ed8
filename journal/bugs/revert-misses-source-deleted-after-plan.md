# revert-misses-source-deleted-after-plan

Status: fixed.

**Found by** the independent test of the fixes to takes and to undo, by a model.

**How it showed.** While the operator read the plan, another agent deleted the source of a copy. The revert then deleted the copy.

**Cause.** Outside sources were looked at only for the plan. They are in none of the revert's conditional commits.

**Fix.** They are looked at again once the plan is confirmed. A source that goes after that is like one that goes just after the revert.

**Cost.** The second look takes as long as the first.

**Test.** `TestARevertKeepsACopyWhoseSourceGoesAfterItsPlan` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
