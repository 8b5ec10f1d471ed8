# spared-rejection-outlives-accepts

Status: fixed.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** With a node paused, an agent had a rejection, and then accepts without a key. Later it sent a stale plan to that node, fetched, and retried. The retry overwrote another agent's write.

**Cause.** The fix of [accept-erases-forgiven-read](accept-erases-forgiven-read.md) carried the session's rejection past such accepts, so that the next fetch would end the spared reads. But that rejection also excused every read that went stale later.

**Fix.** The list of [forgiven reads](../roll-call.md#widened) itself notes that it has had a rejection. The session's rejection lapses at any accept.

**Cost.** While a node is away, an agent that has an accept between a rejection and its fetch is rejected again, if the shard changes in between too. It gets through if it fetches first. At first [nothing bounded those rounds](logging-agent-never-passes.md).

**Test.** `TestRejectionFromBeforeAnAcceptForgivesNoStalePlan` in `internal/node`.
