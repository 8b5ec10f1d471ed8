# late-barrier-for-wide-commit

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A commit with over 64 reads waited in a cut-off node before it asked for its barrier, and a fetch in that wait excused it, 14 times of 24.

**Cause.** The barrier's promptness was timed from the asking.

**Fix.** A span begins at the request's first byte, whenever its barrier is asked for; see [dating](../dating.md). The script now shows 0 of 12.

**Cost.** None.

**Test.** `TestWideCommitIsDatedByItsArrivalAndNotByItsBarrier` in `internal/node`.
