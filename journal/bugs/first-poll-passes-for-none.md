# first-poll-passes-for-none

Status: fixed.

**Found by** the simulation, in one seed.

**How it showed.** A node was paused 1 ms after it began to listen. A stale PUT waited there for 0.6 s, its agent fetched the shard elsewhere, and the PUT was accepted.

**Cause.** Polls are timed from the poller's start, and 0 stands for no poll. A poll in that very instant was therefore forgotten, and the next input was dated at the poll that found it.
That needs a clock which has not moved between the two, so a real host would need a coarse one.

**Fix.** A poll's time is at least 1 ns.

**Test.** `TestInputIsDatedByAPollInThePollersFirstInstant` in `internal/net/socket`.
