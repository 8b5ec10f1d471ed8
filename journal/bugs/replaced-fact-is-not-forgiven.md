# replaced-fact-is-not-forgiven

Status: fixed.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** An agent got `nothing_to_take`, and another added a task. The first sent "no work is left" to a paused node, listed the queue, and its retry was accepted. The same went for `out_of_bounds` and a GET.

**Cause.** The reads that come from outcomes and refusals were never kept as [forgiven](../roll-call.md#widened).

**Fix.** They are kept, and count again as what they were, so a commit that repeats the operation sets them aside. After the rejection, being told the same fact again ends them as a fetch does.
An accepted take or add still ends its fact with no trace. A retry from before it is the sibling's case of [kb7](kb7-retry-after-503.md).

**Cost.** While a node is away, an agent that refreshes such a read loses an attempt, as for any other read.

**Test.** `TestStaleFactThatAFetchReplacedCountsWhileANodeIsSilent` in `internal/node`.
