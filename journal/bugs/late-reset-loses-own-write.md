# late-reset-loses-own-write

Status: fixed.

**Found by** the independent test of the fix of [second-reset-ignored](second-reset-ignored.md), by a model. That fix made it likelier: before, it took a launcher that did not wait for its reset's answer.

**How it showed.** A reset waited in a stalled node, and the launcher repeated it at another. The first copy was ordered during the next agent's upload. That write left no read, so a commit that was stale on it was accepted, 3 times of 3.

**Cause.** A commit was taken for the earlier agent's if it had arrived before the reset was ordered. But the reset may have arrived long before that.

**Fix.** A session keeps the earliest position at which its last reset may have arrived. A write that may have come after that is a read of the next agent's, and permits nothing.

**What lost.** Counting every late write for the next agent needs no new field, but would reject that agent for what its predecessor surely did, against rule 7.

**Siblings.** [late-reset-loses-download](late-reset-loses-download.md).

**Cost.** A few bytes in a stored session that has been reset, and in each view. Sessions that were stored without them open as before.

**Test.** `TestWriteThatArrivedAfterALateResetIsARead` in `internal/node`, which failed before.
