# accept-near-reset-spares-replaced-read

Status: fixed.

**Found by** the independent test of the fixes of [replaced-read-outlives-reset](replaced-read-outlives-reset.md) and [accept-near-reset-retires-nothing](accept-near-reset-retires-nothing.md), by a model.

**How it showed.** In scope `commit`, two nodes of five stalled. One accepted a commit whose span held a reset. The other then accepted a write of a shard that had not been fetched since, 6 times of 6.

**Cause.** It lay between the two fixes. Such an accept took the right to write from the reads that counted, and not from one that had just been replaced.

**Fix.** It marks the replaced ones too, as the end of any memory does.

**Cost.** None.

**Test.** `TestAnAcceptWhoseSpanHoldsAResetLeavesNoPermitInAReplacedRead` in `internal/core/session`, which failed before.
