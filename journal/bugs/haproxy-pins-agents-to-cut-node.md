# haproxy-pins-agents-to-cut-node

Status: open.

**Found by** the independent test of clients, by a model.

**How it shows.** A follower is cut off from its peers, and HAProxy marks it down. The 4 agents of 12 that have connections to it get only 503s for as long as the cut lasts.

**Cause.** A 503 leaves its connection open, so the agent's pool uses that again. HAProxy checks `/routez` only for new connections.

**Left to try.** A node that fails `/routez` could end the connection with each 503, and with MCP's tool error. In an outage of the whole cluster that costs a handshake for each retry, so it needs measuring under overload.

**Test.** `TestANodeThatIsCutOffSendsItsAgentsElsewhere` in `internal/server/httpapi` marks it.
