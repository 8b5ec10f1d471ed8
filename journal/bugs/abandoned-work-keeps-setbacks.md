# abandoned-work-keeps-setbacks

Status: fixed.

**Found by** a model that read the fix of [logging-agent-never-passes](logging-agent-never-passes.md).

**How it showed.** With a node paused, an agent was rejected twice for one shard, and gave that work up. It read other shards, and had a keyed commit accepted. It then sent a stale plan on one of those to the paused node, fetched, and retried. The retry overwrote another agent's write.
On separate processes that happened six times of six: after resets that kept the shard, after resets that kept another, and with no reset. After only one rejection the retry was rejected.

**Cause.** The count of setbacks outlasts every accept until the agent reads again what was named, which this one never does. Meanwhile the count excused the stale reads of every shard.

**Fix.** Once such an agent has had an accept or a reset, the count excuses only what the rejection named. Other stale reads are kept as [forgiven](../roll-call.md#widened). A fetch of a named shard ends them, so the third attempt at the rejected work passes in whatever order it reads. They do not prolong the count.
All six retries were then rejected, and each agent got through by reading again. Nothing new is stored.

**Weighed, and not built.** A reset that keeps none of the named shards could end the count. That misses two of the three histories, and would never pass an agent with two busy shards whose launcher drops whichever is stale.

**Cost.** The new work can lose an attempt while a node is away. A stale retry still passes if its agent has just gone back to a named shard, since that looks like the third attempt. That is part of [kb7](kb7-retry-after-503.md).
At first the fix [kept some honest agents out for good](refusal-and-log-starve-agent.md). Since that was mended, a stale retry also passes after a third setback, or after an accept that ends the count.

**Tests.** `TestSetbacksOfAbandonedWorkExcuseNoOtherShard` in `internal/node` failed before. `TestThirdAttemptGetsThroughThoughItFirstReadsAnotherBusyShard` and `TestReadsThatAreKeptPastTwoSetbacksDoNotProlongTheirCount` hold what must not change.
