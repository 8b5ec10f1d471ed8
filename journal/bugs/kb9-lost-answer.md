# kb9-lost-answer

Status: narrowed, still open.

**Found by** the project's own docs and journal, which stated it as a limit. The independent check of clients' records, by a model, wrote a script for it.

**How it showed.** A client sent a GET, read nothing and closed. Its stale PUT was then accepted, 10 times of 10.

**Cause.** An answer counted as delivered once it was written, and nothing took that back.

**Fix.** The node watches a connection until its next request. It takes the delivery back if the answer is still being retransmitted after half a second, if the client closes without acknowledging it, or if it resets the connection. What the fetch replaced is gone by then, so a read of version 0 stands in for it until the next fetch. The script now shows 0 of 5.

**Tried, or not built.** Waiting for the acknowledgement before announcing would hold a quick agent's commit for a delayed ACK, 44 ms in the design review's run, and proves little: a client that reads nothing acknowledges everything. Taking back on every reset would lock out a client that closes with `SO_LINGER` 0, so the next fetch of that version stands. The first form of this fix had [four](resetting-client-rejected-for-ever.md) [faults](dropped-listing-stands.md) [of its](shutdown-hides-unread-answer.md) [own](pipelined-answer-never-taken-back.md). Proxies reset idle connections, so behind one a reset means nothing.

**What is left.** An answer that lies unread in an open socket, or that a library read and dropped, looks to the node just like one that the agent read, which must count. A commit that races the take-back can win. A connection that the node ends after its answer is not watched.

**Cost.** A timer for each answer that shows a read. A client that ends its connections with resets is rejected once for each version that it reads.

**Test.** `TestAnswerThatIsDroppedUnreadReplacesNothingAndPermitsNothing`, `TestAnswerThatTheNetworkLosesIsTakenBack`, `TestFetchThatIsRetriedAfterItWasDroppedNeedsNoRejectionFirst` and `TestClientThatResetsEveryConnectionGetsThrough` in `internal/server/httpapi`. `TestAnswerThatLiesUnreadInAnOpenSocketReplacesNothing` shows what is left.
