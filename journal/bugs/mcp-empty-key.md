# mcp-empty-key

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** Two MCP commits with `"idempotency_key": ""` were both applied. HTTP refuses an empty key, and the page on MCP took only `null` for an argument that is left out.

**Cause.** The page was incomplete. A header that is empty comes from a launcher's unset variable, and its sender believes that a retry is safe. An empty argument comes from a model that fills in every field of a schema, and means that there is none.

**Fix.** The page says so, and the behaviour is unchanged. A refusal would stop agents that work on `6f358d0`, and an empty key can never tell a retry from a new commit.

**Cost.** None.

**Test.** `TestAnEmptyKeyIsLeftOut` in `internal/server/httpapi` pins the behaviour. It passed before too.
