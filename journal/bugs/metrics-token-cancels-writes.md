# metrics-token-cancels-writes

Status: fixed.

**Found by** the independent test of the operators' tools, by a model.

**How it showed.** A token with only `--metrics` sent an MCP notice for a session of its holder, and the agent's next write with that ID was refused as cancelled. It also got 200 from `GET /v1/session`.

**Cause.** Rights were checked for each shard, and those two requests name none.

**Fix.** A token that may neither read, write nor reset gets 403 on every route for agents.

**Test.** `TestAMetricsTokenHasNoSessions` in `internal/server/httpapi`.
