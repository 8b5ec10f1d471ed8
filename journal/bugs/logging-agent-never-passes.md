# logging-agent-never-passes

Status: fixed.

**Found by** the second independent test of the fixes to sessions, by a model.

**How it showed.** With a node dead, an agent fetched a shard, sent a keyed PUT, got `stale_read`, appended to a log without a key, and backed off. The shard changed only during the back-off. All 30 attempts were rejected.
A PUT of a status, an MCP append and a reset that kept the shard did the same as the log, and so did listings and parts as the read.

**Cause.** Since the fix of [spared-rejection-outlives-accepts](spared-rejection-outlives-accepts.md), a rejection lapsed at any accept or reset, and the count of setbacks with it. So the count never reached its limit of two.

**Fix.** The names still lapse, but the count outlasts a reset that keeps reads, and any accept that is of other work.
That is one which spares the forgiven reads, or comes before the agent has read again, or has no key though the rejected commit had one.
The first alone would leave out an agent that fetches its log before it writes there, or that logs between two fetches.

**Cost.** After two such rejections the next stale plan is not guarded, however much other work has come between. No node can tell it from the honest agent's third attempt. At first that held for [other shards too](abandoned-work-keeps-setbacks.md).

**What is unchanged.** The test's agent that forks and joins after every rejection is still rejected each time. That has [another cause](join-brings-back-stale-read.md): the join brings back a copy of the stale read, and [a fetch replaces a copy only after a commit](../../docs/conflicts.md#hand-offs).
After one real rejection, `d6ae0848` and this build both rejected that agent four times of four with no fault. Both accepted it once it fetched and committed with no join between. With a node paused, `25d7b3d2`, from before the cause above, rejected it ten times of ten too.

**Test.** `TestAgentThatDoesOtherWorkBetweenAttemptsGetsThroughWhileANodeIsSilent` in `internal/node`.
