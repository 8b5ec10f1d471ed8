# slow-node-throttles-hot-shard

Status: fixed. That holds only for a node that takes over 150 ms. For a quicker one the slowdown remains, as a cost of the roll call.

**Found by** the independent test of [the roll call](../roll-call.md), by a model. No release had it.

**How it showed.** One follower of three had a round trip of 120 or 300 ms, and 24 agents on the other two incremented one shard. At 120 ms their accepts fell from 18 a second to 6.

**Cause.** A commit after a rejection waits for the slowest of all nodes, for up to 150 ms. A node that took longer was marked absent, but it had 500 ms to answer the empty call, and so was waited for again and again.

**Fix.** An absent node counts as back only if it answers within 150 ms. With a round trip of 300 ms the shard took 16.5 commits a second, against 17.7 with no fault, in one run on a busy machine.

**Cost.** With a round trip of 120 ms it still took 6.0 a second, so the script still fails as it stands. A shorter wait would only move that line, and would accept stale retries whose first copy is at a busy node. It was not tried.
A node that resumes after a pause may now need one more empty call before it is waited for.

**Test.** `TestNodeThatIsTooSlowForARollCallIsWaitedForOnlyOnce` in `internal/node`.
