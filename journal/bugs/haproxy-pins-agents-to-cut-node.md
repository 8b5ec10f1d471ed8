# haproxy-pins-agents-to-cut-node

Status: fixed.

**Found by** the independent test of clients, by a model.

**How it showed.** A follower was cut off from its peers, and HAProxy marked it down. The 4 agents of 12 that had connections to it got only 503s for as long as the cut lasted.

**Cause.** A 503 left its connection open, so the agent's pool used that again. HAProxy checks `/routez` only for new connections.

**Fix.** While a node cannot serve, and most others can, each answer to an agent ends its connection. That covers S3 and MCP's tool errors, and any balancer of connections. The report's script now finds 0 agents of 12.
The node goes by its reasons, once a second. Being spared, full or overloaded is none, since [load moves with the agents](../messages.md). In an outage of the whole cluster all keep their connections, and pay no handshakes.
An answer that shows a read leaves its connection open, or the node's close would hide whether it was taken. So does one with requests pipelined behind it.

| option that lost, by reasoning | why |
|---|---|
| End the connection with every 503 | An overload would move sessions to gateways that have not cached them. |
| HAProxy's `on-marked-down shutdown-sessions` | It would cut the requests of a drained node. And a paused node might later take HAProxy's close for an agent's proof of reading. |
| Close idle connections too | The same doubt over their last answers. |

**What is left.** Each open connection costs its agent one request, which waits its 3.8 s. A paused or dead host can end no connection, so there the client's own timeout does, as without a balancer.

**Tests.** `TestANodeThatIsCutOffSendsItsAgentsElsewhere` and `TestAgentsStayWhereTheyAreIfNoNodeIsBetterOff` in `internal/server/httpapi`.
