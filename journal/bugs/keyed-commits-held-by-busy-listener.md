# keyed-commits-held-by-busy-listener

Status: fixed.

**Found by** the independent test of the third fix to retries, by a model.

**How it showed.** Beside 2,000 readers that connected for each request, one pause of 150 ms kept a node from accepting any keyed commit for 5 to 12 s.

**Cause.** The fix of [late-retry-overtakes-first-copy](late-retry-overtakes-first-copy.md) waited until the listener was idle, and new connections kept it busy. Its author had thought of that, and taken it for too unlikely.

**Fix.** The node asks the kernel how many connections are queued, and waits for just those. Each stall counts them at once, and not after an earlier stall's backlog. The script then had no 503 in 1,125 commits, and the slowest took 0.49 s.

**Cost.** None.

**Test.** `TestFlushAwaitsTheConnectionsThatHadComeAndNoLaterOnes` in `internal/net/socket`. With the wait for an idle listener put back, its case `listening` never ends.
`TestABacklogLastsUntilTheRequestsFromBeforeItsFlushAreTakenUp` in `internal/server/httpapi` fails if a stall's flush waits for an earlier backlog again.
