# dead-tickers-count-as-wake-ups

Status: fixed. The fault was the simulation's.

**Found by** seed 440353, at `bd9f1b0f`.

**How it showed.** A run that was still making progress used up its 12 million wake-ups, which are meant to find a loop of retries.

**Cause.** A killed process is only frozen, just before its goroutines would have let go of their timers. So its tickers go on firing. Each tick wakes the goroutine that moves the bubble's clock, and that was counted.
This seed started 351 processes. A count by function gave 9.8 million of 11.5 to that goroutine, and 56,000 a second while the cluster was idle.

**Fix.** A step of the clock counts only if some goroutine has started or gone on since the last. The limit is as it was.
The seed gives the same log up to where it had failed, and passes with 3.0 million. Six others give the same logs as before.

**Tried.** Releasing those timers at the kill would save their CPU too. But it makes every seed another run, so it could not show that this one was sound.

**Test.** Two endless loops, put into a run as trials, each still fail it: one of sleeps, and one of `AfterFunc`.
