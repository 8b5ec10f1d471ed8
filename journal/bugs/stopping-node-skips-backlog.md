# stopping-node-skips-backlog

Status: fixed.

**Found by** the independent test of the third fix to retries, by a model.

**How it showed.** A paused node got SIGTERM and then SIGCONT. With 900 agents or more, retries overtook their first copies in 3 pauses of 25.

**Cause.** By reading: the wait of [late-retry-overtakes-first-copy](late-retry-overtakes-first-copy.md) ended when the listener was closed, though the connections that had been queued were yet to be served.

**Fix.** The count of [keyed-commits-held-by-busy-listener](keyed-commits-held-by-busy-listener.md) goes on after the close. The script then showed no accept in the 10 pauses that it had time for, which is too few to prove much.

**Cost.** None.

**Test.** The case `closed` of `TestFlushAwaitsTheConnectionsThatHadComeAndNoLaterOnes` in `internal/net/socket`. With the wait ended by the close again, it failed 30 times of 30.
