# token-check-outlasts-answer

Status: fixed.

**Found by** a model's reading of the code, while it looked into a report of GETs that took 4.3 to 5.8 s on a node that was starting.

**How it showed.** A read that ended at its deadline, on a node whose table of tokens was too old, got its 503 after 4.05 s, where 4 s are promised. It was shown in a test only.

**Cause.** The last look at the token had 250 ms of its own, and the deadline leaves 200.

**Fix.** It has 150 ms, which is derived from the promise.

**Siblings.** This does not explain the report, which came with no script, and which we could not repeat. We restarted a node 44 times, on its own disk and on an empty one, beside paused peers, with syncs of 0.3 to 2 s, and under load.
Of 77,522 GETs one took over 4 s: a body of 900 KB, timed to its last byte on a machine with three times as many runnable threads as cores. The time that a client takes to download is not counted against the deadline.

**Cost.** A held read whose node needs 150 to 250 ms for the table now gets 503.

**Test.** `TestATokenIsCheckedInTimeThoughItsRequestHasReachedItsDeadline` in `internal/server/access`, which failed before.
