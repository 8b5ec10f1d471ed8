# unchecked-uploads-lock-out-operator

Status: fixed.

**Found by** the independent test of the fix of [mcp-refusal-kills-python-agent](mcp-refusal-kills-python-agent.md), by a model. That fix caused it.

**How it showed.** With no majority, 1,200 slow MCP uploads reached a node, even with a token that was never issued. `cluster status` and `/metrics` then got 429, 10 times of 10.

**Cause.** Posts whose senders cannot be told are read under one session's share. That was the session with no name, which is also that of operators' requests.

**Fix.** They have a name of their own, which no request can give.

**Siblings.** Nothing else is charged before it is identified.

**Cost.** None.

**Test.** `TestPostsThatCannotBeIdentifiedLeaveRoomForOperators` in `internal/server/httpapi`, which failed before.
