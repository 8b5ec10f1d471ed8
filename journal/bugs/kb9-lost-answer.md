# kb9-lost-answer

Status: narrowed, still open.

**Found by** the project's own docs and journal, which stated it as a limit. The independent check of clients' records, by a model, wrote a script for it.

**How it showed.** A client sent a GET, read nothing and closed. Its stale PUT was then accepted, 10 times of 10.

**Cause.** An answer counted as delivered once it was written, and nothing took that back.

**Fix.** The node watches a connection until its next request. It takes the delivery back if the answer is still being retransmitted after half a second, if the client closes without acknowledging it, or if it resets the connection. What the fetch replaced is gone by then, so a read of version 0 stands in for it until the next fetch. The script now shows 0 of 5.

**Tried, or not built.** Waiting for the acknowledgement before announcing would hold a quick agent's commit for a delayed ACK, 44 ms in the design review's run, and proves little: a client that reads nothing acknowledges everything. Taking back on every reset would lock out a client that closes with `SO_LINGER` 0, so fetches are [spared after a rejection](resetting-client-out-of-phase.md). The first form of this fix had [four](resetting-client-rejected-for-ever.md) [faults](dropped-listing-stands.md) [of its](shutdown-hides-unread-answer.md) [own](pipelined-answer-never-taken-back.md). Proxies reset idle connections, so behind one a reset means nothing.

**Second fix.** A fetch that would replace another version now helps only with [proof](../delivery.md), and no fetch is spared. Stale commits after an unread or twice dropped answer fell from 60 of 60 to none.

**What is left.** In each of these the node sees the same packets as for an answer that the agent read, which must count:
- A library read the answer and dropped it. MCP's Python SDK (1.28.1) does that at its `read_timeout_seconds`: it sends no notice, and reads the answer in the background.
  The independent test of the connectors, by a model, had 4 of 4 stale writes accepted that way, after a pause of 0.8 s. Its requests are those of a client with no timeout, so no fix is possible in the node.
- The client shuts its socket down with the answer unread, and closes it [over 10 ms later](shutdown-then-commit.md). If its request said `Connection: close`, a shutdown after the node has ended its own stream is enough.

These permit a write after a fetch that needs no proof, and end no stale read:
- The answer lies unread in an open socket, or is dropped after more than 1 s, or 25 s for a download.
- The client asked for `Connection: close` under TLS.
- A commit at another node overtakes the take-back. This one is not alike, since the fetch's node has the reset. A [roll call](../roll-call.md) could ask that node, but a client that keeps its connection sends no news, so every commit that closely follows a first fetch would have to ask. That was not built. The same client would still pass if it closed a moment later.
  So can a conditional GET, whose 304 then counts as a fetch. One that followed the drop at once did so in 1 of 600 tries.

**Cost.** A timer for each answer that shows a read, and a connection for each fetch that needs proof.

**Tests.** `proof_linux_test.go` and `takeback_linux_test.go` in `internal/server/httpapi`. `TestFirstFetchThatLiesUnreadInAnOpenSocketPermitsNothing` shows what is left.
