# handoff-outruns-cancellation

Status: fixed.

**Found by** the independent test of the fixes to grounds, takes and quotas, by a model.

**How it showed.** An agent with a stale read fetched the shard again by MCP, and ignored the answer. Its launcher forked or joined from it, and the agent's cancellation came after that. Its own plan on the stale text was rejected, but the receiver's was accepted. Version 7 has this too.

**Cause.** `View.Copies` copies only the reads that count now, and not those that a cancellation would bring back. The notice reaches only the giver's session.

**Fix.** From version 9 on a hand-off copies those reads too, [in reserve](../undoing.md#after-a-hand-off). Each names its giver and the call. A commit of the receiver asks the nodes and the log about that giver, and counts the read only if the call has been cancelled or its answer dropped.

**Cost.** Such a commit takes a roll call, a barrier and two small views more, until the receiver has fetched that shard. If the giver has been pruned, or has since dropped a later notice from its memory, the read counts, and the receiver is rejected once. So it is past 64 such reads of one shard.

**Tests.** `internal/node/handoffcancel_test.go`, whose first history failed before, and `TestWhatRestsOnAnUndoneFetchReplacesAndPermitsNothing`. The simulation has a plant of this name.
