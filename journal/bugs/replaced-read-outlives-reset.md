# replaced-read-outlives-reset

Status: fixed.

**Found by** the independent check of a record against every promise, by a model, after a power cut of all nodes. It was then reduced to one pause. `6f358d0` does not have it.

**How it showed.** A node stalled for half a second. Meanwhile an agent fetched a shard again at another node, and its session was reset. The next agent sent the stalled node a PUT of that shard, which it had never fetched.
That was accepted 6 times of 6, and wiped out a teammate's work. An accept in scope `commit` did the same as the reset.

**Cause.** A commit whose arrival is in doubt may write by the reads at the start of its span, unless their memory ended within it. A reset marked only the reads that it ended itself.
The first read had already been replaced by the second, so it had no mark.

**Fix.** The end of a memory marks every read that is kept for commits in flight, with its own position. So a commit that surely arrived before that end may still write.

**Siblings.** A read that the session's own write had replaced was the same. An MCP cancellation also brought back a replaced read with its right to write, if the cancelled fetch had outlasted the end of the memory.
It now brings it back without that right. Both were shown only in unit tests.

**Cost.** Eight bytes for each such read, for a second.

**Tests.** `TestAReplacedReadPermitsNothingOnceItsMemoryMayHaveEnded` and `TestACancellationBringsBackNoPermitFromAnEndedMemory` in `internal/core/session`. Both failed before.
