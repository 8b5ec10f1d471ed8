# outline-larger-than-shard

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** The outline of a JSON array of 4 MB was 17 MB. That is also what MCP's bare `read` asks for.

**Cause.** Only Markdown's outline had a limit.

**Fix.** More than 100,000 members get 422 `wrong_format`.

**Test.** `TestAnswers` in `internal/gateway/part`.
