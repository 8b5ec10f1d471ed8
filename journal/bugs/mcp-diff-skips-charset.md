# mcp-diff-skips-charset

Status: fixed.

**Found by** the independent test of the tools, by a model.

**How it showed.** MCP's `read` showed a UTF-16 shard as text, but with `since` it showed a diff of the raw bytes, which counted as a read of the new version.

**Cause.** A diff was made of any content that was valid as UTF-8.

**Fix.** A diff is made only if each version's text is its stored bytes. Otherwise the whole content is served. Diffing the decoded text would suit MCP, but an HTTP client applies a diff to the bytes that it holds.

**Siblings.** `/v1/diffs` and `readgate diff` use the same test.

**Cost.** Such shards are sent whole.

**Test.** `TestADiffIsOnlyOfTextThatIsStoredAsItIsShown` in `internal/server/httpapi`.
