# restart-forgets-first-copy

Status: fixed.

**Found by** the independent test of the fixes to retries and lost answers, by a model.

**How it showed.** An agent sent a stale plan to a paused node, and fetched. The node was killed and restarted. The retry was accepted, 3 times of 3.

**Cause.** The new process answered the roll call, so the [forgiven read](../roll-call.md#widened) did not count. But it cannot know what came before it started.

**Fix.** Each process notes the position at which the map first has it, and gives that in every roll call. It counts as missing if a forgiven read is from before then, or while it has yet to be in the map.
The start is compared with the read and not with the fetch, since the node may as well have restarted between the first copy and the fetch.
One sibling was found: a dead node that is removed is no longer missed. So the others move their positions up when a node leaves the map.

**Tried.** A process first took a barrier as it started. Its answer could come before the node had a map, which crashed the node in one test.

**Cost.** After a restart, a clean one included, or after a node joins or leaves, an agent that refreshes a stale read from before then loses one attempt, if its commit has a key. It gets through after any new fetch.

**Test.** `TestForgivenReadCountsThoughTheSilentNodeHasRestarted` and `TestForgivenReadCountsThoughTheSilentNodeHasBeenRemoved` in `internal/node`.
