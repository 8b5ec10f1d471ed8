# other-commit-takes-the-second-attempt

Status: open.

**Found by** random loops of an honest agent, which checked the fix of [refusal-and-log-starve-agent](refusal-and-log-starve-agent.md).

**How it showed.** With a follower killed, an agent was rejected for a plan. It fetched the plan, and had other work accepted. The plan changed, and the agent fetched it and sent its commit again, and so on.
On separate processes 11 of 304 loops were rejected nine times of nine. They passed at once with no fault, and on `d6ae0848`, which keeps no [forgiven reads](../roll-call.md#widened). They also fail without that fix and the one that it mends.

**Cause.** An accept that follows the fetch is taken for the rejected work, unless [it shows that it is not](logging-agent-never-passes.md). It ends the count of setbacks, so each attempt at the real work is a first one.

**Weighed, and not built.** The count could last until the rejected commit's shards are written. But a new plan may write other shards, and its agent's [stale retries](kb7-retry-after-503.md) would then pass for good. A session would also have to store those names.

**Why any fix is weaker.** Each round of this agent is a rejection, a fetch, an accept with a key, a change, a fetch and a commit with a key. An agent whose work got through, and whose next plan is a stale retry, sends the same. That retry is rejected today, so a rule that passes one passes both.
That holds even if the rule also asks for the same shards to be written as in the rejected commit. The second agent may have dropped its first plan for one that wrote elsewhere, and its next may write those shards.

**What to do.** After a rejection, fetch and send that commit until it passes, before other work.

**Test.** `TestAgentThatReadsAgainForOtherWorkGetsThroughWhileANodeIsSilent` in `internal/node`, which is marked as expected to fail.
