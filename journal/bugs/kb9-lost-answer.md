# kb9-lost-answer

Status: fixed where the fetch's node can be asked, and its socket shows the loss. It is open while that node is away, [two more cases are open](lost-answer-misjudged.md), and the rest is a limit of the idea.

**Found by** the project's own docs and journal, which stated it as a limit. The independent check of clients' records, by a model, wrote a script for it.

**How it showed.** A client sent a GET, read nothing and closed. Its stale PUT was then accepted, 10 times of 10.

**Cause.** An answer counted as delivered once it was written, and nothing took that back.

**Fix.** The node watches a connection until its next request. It takes the delivery back if the answer is still being retransmitted after half a second, if the client closes without acknowledging it, or if it resets the connection. What the fetch replaced is gone by then, so a read of version 0 stands in for it until the next fetch. The script now shows 0 of 5.

**Tried, or not built.** Waiting for the acknowledgement before announcing would hold a quick agent's commit for a delayed ACK, 44 ms in the design review's run, and proves little: a client that reads nothing acknowledges everything. Taking back on every reset would lock out a client that closes with `SO_LINGER` 0, so fetches are [spared after a rejection](resetting-client-out-of-phase.md). The first form of this fix had [four](resetting-client-rejected-for-ever.md) [faults](dropped-listing-stands.md) [of its](shutdown-hides-unread-answer.md) [own](pipelined-answer-never-taken-back.md). Proxies reset idle connections, so behind one a reset means nothing.

**Second fix.** A fetch that would replace another version now helps only with [proof](../delivery.md), and no fetch is spared. Stale commits after an unread or twice dropped answer fell from 60 of 60 to none.

**Third fix.** A commit that closely follows a fetch [asks every node](../roll-call.md#widened). Each first looks at its sockets, and the commit logs the take-backs that they have. Blind writes at another node, right behind a close, fell from 80 of 200 to none.

**Fourth fix.** Four ways remained to overtake a take-back. Each has a test that failed before.

| the way | the fix |
|---|---|
| The fetch's node took over 50 ms to answer. | The commit [traces its fetch](../roll-call.md#tracing-a-fetch) and waits for that node. |
| The connection was serving a pipelined request, so nothing looked for its reset. | A roll call looks at such connections of the sessions that it names. |
| A download was dropped over 4 s after its end, when commits no longer asked. | A commit that needs a fetch always asks. |
| A conditional GET or a diff took the dropped version for held, and counted as a fetch. | They hold a roll call too, and send the content in doubt. |

**Fifth fix.** From version 9 on, an answer whose acknowledgement is [overdue](../undoing.md#an-answer-that-the-network-is-losing) helps no commit. Blind writes from 70 to 400 ms after a lost answer fell from 30 of 30 to none.

**Sixth fix.** That left the first 50 ms and a round trip. A node that is asked about a session now [looks at the connections](../undoing.md#from-the-first-moment) of its latest answers, so no unacknowledged answer helps while its socket is open.
A conditional GET and a diff wait for the acknowledgement as a commit does. The same connection's next request is proof, and waits for nothing.

**Seventh fix.** The independent test of the sixth, by a model, pipelined a request 40 ms behind an answer that was being lost. That request ended the watch, and 12 of 12 blind writes passed, on that connection or at another node. Release 9 does the same.
The node had checked that a request acknowledges the answer only where proof was owed. It now checks after every watched answer, and otherwise goes on watching. That costs a system call for each request that follows a read on its connection, which has not been timed.

**What is left.** In each of these the node sees the same packets as for an answer that the agent read, which must count:
- A library read the answer and dropped it. MCP's Python SDK (1.28.1) does that at its `read_timeout_seconds`: it sends no notice, and reads the answer in the background.
  The independent test of the connectors, by a model, had 4 of 4 stale writes accepted that way, after a pause of 0.8 s. Its requests are those of a client with no timeout, so no fix is possible in the node.
- The client shuts its socket down with the answer unread, and closes it [over 10 ms later](shutdown-then-commit.md). If its request said `Connection: close`, a shutdown after the node has ended its own stream is enough.

These permit a write after a fetch that needs no proof, and end no stale read:
- The answer lies unread in an open socket, or is dropped after more than 1 s, or 25 s for a download.
- The client asked for `Connection: close` under TLS, and left the answer unread. If it was lost, the node could tell, so [that is a bug](lost-answer-misjudged.md).

Those are alike too: a client that has read its answer and keeps the connection sends nothing more than one that has not read it. Only `Connection: close` on every fetch would tell them apart.
That was not built. The client closes first, so it would hold a port for a minute for each fetch, and a client that always resets could never write.

In three more cases a node has some sign of the loss. The write is blind, and not stale. This file called all three limits of the idea. The independent test of these fixes, by a model, showed that this claimed too much.

| must be accepted | must be rejected | are they alike? |
|---|---|---|
| An agent reads an answer. Its node then dies, is cut off or stalls for over half a second, and the agent commits at another. | It had dropped the answer. | Only while that node is away. One that comes back from a stall finds the reset, and [now heeds it](stall-ages-reset.md). |
| An agent reads an answer and commits, and its acknowledgement is delayed, for under 50 ms. | The answer itself is being lost. | Only at that moment. Waiting for the acknowledgement tells them apart, which the sixth fix does. |
| An agent fetches at a sound node, which writes 32,768 more answers. It commits while another node takes over 150 ms, and is promised an answer within 250. | The fetch was at the slow node, and was dropped. | Only because a node's memory is bounded. This [has been fixed](forgotten-answers-cut-trace-short.md). |

Rejecting the first would cost a plan to every agent of a node that fails, and would lock out one that reads and commits at two nodes that cannot reach each other.
That was built, and failed four tests of the contract. [The journal](../undoing.md#if-the-fetchs-node-is-away) has it.

**Cost.** A timer for each answer that shows a read, and a connection for each fetch that needs proof.
A commit that follows its fetch at once on another connection, or at another node, waits for the delayed acknowledgement: up to about 50 ms on Linux. Its median rose from 3 or 4 ms to between 15 and 31. An agent that thinks for 50 ms pays nothing. Each fetch takes two more locks.
The shipped `nginx.conf` spreads requests over nodes and pooled connections, so behind it even an agent with one connection waits. The independent test of the sixth fix made one run each, on a busy machine:

| | `dce5428a` | `1768d0bc` |
|---|---|---|
| median PUT right after its GET, through nginx | 5 ms | 50 ms |
| the same through HAProxy | 4 ms | 5 ms |
| accepts of a hot shard in 5 s through nginx, with 10 writers that do not think | 272 | 106 |
| the same with 60 | 343 | 141 |

**Tests.** `TestCommitLogsTheTakeBackThatAnotherNodeHasYetTo` and `trace_test.go` in `internal/node`. `witness_linux_test.go`, `proof_linux_test.go` and `takeback_linux_test.go` in `internal/server/httpapi`. `TestFirstFetchThatTheNetworkIsStillLosingPermitsNothing` tests the fifth fix, `flight_linux_test.go` the sixth and seventh, and `TestFirstFetchThatLiesUnreadInAnOpenSocketPermitsNothing` shows what is left.
