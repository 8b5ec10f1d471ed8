# refusal-and-log-starve-agent

Status: fixed.

**Found by** the independent test of the fix of [abandoned-work-keeps-setbacks](abandoned-work-keeps-setbacks.md), by a model. That fix caused it, and no release had it.

**How it showed.** With a follower killed, an agent wrote its status, fetched a plan that had changed, and sent a keyed PUT, in a loop. If each round began with a refused create, or the agent had two plans by turns, all 15 attempts got 409.

**Cause.** A session keeps the names of only its latest rejection. So after the status was accepted, the plan looked like other work, which two setbacks do not excuse. The count stopped at two, so nothing ended that.

**Fix.** The count goes to three, which excuses every read. It is stored as before, in a varint of one byte. Both agents now pass at every fourth attempt.
And an accept that ends the count also ends the reads that were kept as other work.

**Failed attempt.** The first half alone. An agent that also appends to a log after its fetch lost its count at two, and kept the read, which began the next count.
We ran 304 loops, 300 of them random, on separate processes with a follower killed, for nine attempts each. Six that passed before the faulty fix still never did. With both halves the same 253 pass as before it, within four attempts.
Of the other 51, 40 are rejected with no fault too, and by `d6ae0848`: in each round they fetch a shard twice, and it changes in between. The last 11 are [an open bug](other-commit-takes-the-second-attempt.md).

**Cost.** While a node is away, an agent can lose three attempts. That is no bound: in the independent test of this fix, by a model, one of 304 loops lost four. A stale retry then passes on any shard, while the count lasts. One on other work also passes after an accept that ends a count of two. Both are part of [kb7](kb7-retry-after-503.md).

**Test.** `TestAgentThatSeemsToHaveMovedOnGetsThroughWhileANodeIsSilent` in `internal/node`. Its three cases failed before, and one with the first half alone.
