# second-reset-ignored

Status: fixed.

**Found by** the independent check of a record against every promise, by a model. `6f358d0` does not have it.

**How it showed.** A node stalled for 0.4 s. Meanwhile a session was reset at another node, fetched a shard, and was reset again at the stalled one, which answered 204. The next agent overwrote that shard without fetching it, 3 times of 3.

**Cause.** A decision whose span of doubt began before the last reset was taken for the earlier memory's, and a reset of that kind was ignored. That was right while a reset ended every read. It now spares those within its span.

**Fix.** Such a reset is applied like any other: the reads within its span go on counting, and permit no write. A reset in a log of format 5 is applied as it was.

**What lost.** Only taking the right to write from those reads. A late commit of the agent in between would then still have counted as the next one's.

**Siblings.** [accept-near-reset-retires-nothing](accept-near-reset-retires-nothing.md), the other decision on that path. A rejection there changes nothing, which is safe.

**Cost.** If it was the earlier of the two resets that was late, the agent may get one `unread_target`.

**Test.** `TestAResetWhoseSpanHoldsAnotherStillDivides` in `internal/core/session`, which failed before.
