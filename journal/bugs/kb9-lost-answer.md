# kb9-lost-answer

Status: narrowed, still open.

**Found by** the project's own docs and journal, which stated it as a limit. The independent check of clients' records, by a model, wrote a script for it.

**How it showed.** A client sent a GET, read nothing and closed. Its stale PUT was then accepted, 10 times of 10.

**Cause.** An answer counted as delivered once it was written, and nothing took that back.

**Fix.** The node watches a connection until its next request. It takes the delivery back if the answer is still being retransmitted after half a second, if the client closes without acknowledging it, or if it resets the connection. What the fetch replaced is gone by then, so a read of version 0 stands in for it until the next fetch. The script now shows 0 of 5.

**Tried, or not built.** Waiting for the acknowledgement before announcing would hold a quick agent's commit for a delayed ACK, 44 ms in the design review's run, and proves little: a client that reads nothing acknowledges everything. Taking back on every reset would lock out a client that closes with `SO_LINGER` 0, so fetches are [spared after a rejection](resetting-client-out-of-phase.md). The first form of this fix had [four](resetting-client-rejected-for-ever.md) [faults](dropped-listing-stands.md) [of its](shutdown-hides-unread-answer.md) [own](pipelined-answer-never-taken-back.md). Proxies reset idle connections, so behind one a reset means nothing.

**What is left.** In each of these the node sees the same packets as for an answer that the agent read, which must count:
- The answer lies unread in an open socket, or a library read and dropped it. MCP's Python SDK (1.28.1) does that at its `read_timeout_seconds`: it sends no notice, and reads the answer in the background.
  The independent test of the connectors, by a model, had 4 of 4 stale writes accepted that way, after a pause of 0.8 s. Its requests are those of a client with no timeout, so no fix is possible in the node.
- The client drops a shard's answer again after a rejection, and so looks like one that always resets.
- It closes over 25 s after the answer, as a balancer does with an idle connection, or [over 10 ms after a shutdown](shutdown-then-commit.md).
- It asked for `Connection: close` under TLS.

A commit at another node can also overtake the news of a reset. That node cannot wait for it, since a client that keeps its connection sends none.

**Cost.** A timer for each answer that shows a read. A client that ends its connections with resets loses its first commit.

**Test.** `TestAnswerThatIsDroppedUnreadReplacesNothingAndPermitsNothing`, `TestAnswerThatTheNetworkLosesIsTakenBack`, `TestFetchThatIsRetriedAfterItWasDroppedNeedsNoRejectionFirst` and `TestClientThatResetsEveryConnectionGetsThrough` in `internal/server/httpapi`. `TestAnswerThatLiesUnreadInAnOpenSocketReplacesNothing` shows what is left.
