# join-brings-back-stale-read

Status: open.

**Found by** the second independent test of the fixes to sessions, by a model.

**How it showed.** With a node paused, an agent fetched a shard and sent a keyed PUT. After each rejection it was forked to a sub-agent and joined again, and the shard changed before its next fetch. On separate processes all ten attempts were rejected. With no fork the second was accepted.

**Cause.** The first rejection is for a [forgiven read](../roll-call.md#widened). The join then brings back a copy of the agent's own read, and [a fetch replaces a copy only after a commit](../../docs/conflicts.md#hand-offs) has been checked against it. So each attempt is rejected for the last join's copy. With no fault, one real rejection starts the same round.

**Weighed, and not built.** A join could leave out a copy of a read that its session has been judged by, or a fetch could replace it after two setbacks. Both accept more. The sub-agent's report rests on that read, and comes after the rejection, so a plan made from it would pass on a fetch that the agent had not heeded.

**Why any fix is weaker.** Two histories send the same requests: a rejection, a fork, a join, another's change of the shard, a fetch and a commit.
In the first the agent plans from that fetch. In the second it plans from its sub-agent's report, which rests on the old version.
The second is what a join is there to reject, and rule 4 rejects it for an agent's own reads as well. No count of rounds tells them apart, since each round has a new report.

**What to do.** After a rejection, fetch and commit before the next join. Or join with `only`, and name just what the report rests on.

**Test.** `TestAgentThatForksAndJoinsBetweenAttemptsGetsThroughWhileANodeIsSilent` in `internal/node`, which is marked as expected to fail.
