# mcp-commit-refuses-number

Status: fixed.

**Found by** the independent test of the tools, by a model.

**How it showed.** MCP's `write` took `"shard": 2026`, and `commit` refused it.

**Cause.** `commit` decoded its writes with the HTTP API's type.

**Fix.** All of MCP's writing tools decode one type, whose shard may be a number. `POST /v1/commits` still wants a string, as its OpenAPI document says.

**Siblings.** `read` and the keys took numbers already. A prefix ends in a slash, so it is never one.

**Cost.** None.

**Test.** `TestMCPCommitTakesANumberForAShard` in `internal/server/httpapi`.
