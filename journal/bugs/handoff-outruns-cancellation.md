# handoff-outruns-cancellation

Status: open.

**Found by** the independent test of the fixes to grounds, takes and quotas, by a model.

**How it showed.** An agent with a stale read fetched the shard again by MCP, and ignored the answer. Its launcher forked or joined from it, and the agent's cancellation came after that. Its own plan on the stale text was rejected, but the receiver's was accepted. Version 7 has this too.

**Cause.** `View.Copies` copies only the reads that count now, and not those that a cancellation would bring back. The notice reaches only the giver's session.

**Considered, and not built.** Copying those reads too needs a new field in the view. It would also reject each receiver once for every shard that an honest giver had read again by MCP, since such a fetch stays cancellable for as long as it counts.
An exact fix would have the giver's session remember its receivers, and pass each notice on to them.

**What to do.** Hand off only after each of the giver's cancellations has had its 202.

**Test.** `TestAHandOffCarriesWhatACancellationBringsBack`, which is marked.
