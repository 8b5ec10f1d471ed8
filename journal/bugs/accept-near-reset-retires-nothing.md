# accept-near-reset-retires-nothing

Status: fixed.

**Found by** the independent check of a record against every promise, by a model. `6f358d0` does not have it.

**How it showed.** In scope `commit`, a session was reset while a node stalled for 0.4 s. The next agent fetched a shard, and that node accepted its commit. Two seconds later the agent overwrote the shard without fetching it again, 3 times of 3.

**Cause.** An accept whose span of doubt holds a reset may be the earlier agent's, so it retires nothing. That path lacked the fix of [doubted-commit-leaves-permits](doubted-commit-leaves-permits.md).

**Fix.** There too, the reads up to the end of the span go on counting, and permit nothing.

**Siblings.** [replaced-read-outlives-reset](replaced-read-outlives-reset.md). Scope `session` retires nothing.

**Cost.** If the commit was the earlier agent's, the next may get one `unread_target`.

**Test.** `TestAnAcceptWhoseSpanHoldsAResetLeavesNoPermit` in `internal/core/session`, which failed before.
