# revert-trusts-a-deleted-copy

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** A task had two copies. The revert linked the one that had been deleted since, and erased the other.

**Cause.** Each source took one whole copy.

**Fix.** Each copy looks for its source, so all are linked.

**Cost.** None.

**Test.** `TestEveryCopyOfATaskIsLinkedToIt` in `cmd/readgate`.
