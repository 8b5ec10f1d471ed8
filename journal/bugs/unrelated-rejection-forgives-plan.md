# unrelated-rejection-forgives-plan

Status: fixed.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** An agent was rejected for one shard while its read of another was current. That one changed, the agent sent its plan to a paused node, and fetched. The retry overwrote the change.

**Cause.** Any rejection excused all of its session's reads, and let any fetch end the [forgiven ones](../roll-call.md#widened).

**Fix.** A session keeps the hashes of the names in its latest rejection. That excuses only the reads of those names from before it, and lets a fetch end the forgiven reads only if it named one, or is a `stale_read`.
So a `stale_read` of another commit, between two fetches, still lets the retry pass. Demanding the name there too was built, but the checker of histories does not allow such a read to last.
A rejection whose names are too long for the log counts as naming all.

That alone would never pass an agent with many busy shards, which finds another one stale each time that it reads again. So once two rejections have met newly forgiven reads, all reads are excused until the next accept. What passes then is part of [kb7](kb7-retry-after-503.md).

One sibling was found: a reset that kept a shard's read ended its forgiven read. It now keeps that too, so the list has up to 32 whole shards where one used to stand for all.

**Cost.** While a node is away, an agent that refreshes stale reads can lose two attempts between accepts, where it lost one. Each replica decodes a rejection's outcome.

**Test.** `TestRejectionForAnotherShardForgivesNoStalePlan`, `TestAgentWhoseShardsGoStaleByTurnsGetsThroughWhileANodeIsSilent` and `TestResetThatKeepsAShardKeepsItsForgivenRead` in `internal/node`.
