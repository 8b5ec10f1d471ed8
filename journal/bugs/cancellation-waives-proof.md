# cancellation-waives-proof

Status: fixed.

**Found by** an independent test of proof by close, by a model, on three real nodes.

**How it showed.** A session was rejected, and read the shard again over MCP. It then sent a GET, cancelled the MCP call, and left the GET's answer unread.
Its stale commit was accepted 61 times of 100, though it had seen neither answer.

**Cause.** The MCP read had replaced the stale one, so the GET seemed to have nothing at stake and was asked for no proof.
The notice brought the stale read back, and the GET's delivery then replaced it.

**Fix.** A fetch's stake includes the reads that a cancellation would bring back. The same history on seven nodes was accepted 0 times of 100.

**Cost.** An MCP read keeps what it replaced until the session writes that shard, or replaces the read with a plain GET. Until then each further fetch of it costs a connection.

**Tests.** `TestFetchNeedsProofIfACancellationWouldLeaveItAStaleReadToReplace` in `internal/core/session`.
