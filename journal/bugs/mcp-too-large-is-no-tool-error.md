# mcp-too-large-is-no-tool-error

Status: fixed.

**Found by** the independent test of the code against its libraries and protocols, by a model.

**How it showed.** An MCP call of over 16 MiB got a bare 413, and the TypeScript SDK threw, so the model never saw the refusal. `d6ae0848` has it too.

**Cause.** The post was refused by its length, before the node had the call's ID.

**Fix.** The node reads such a post, keeps only its ends, and answers with a tool error, as it does for one that it has no room for.

**What is left.** The status stays for a post that is over 128 MiB, is chunked, or has `Expect: 100-continue`, and for a batch. The manual says so.

**Cost.** The refusal comes after the upload, and not before.

**Test.** `TestACallOverThePostsLimitGetsAToolError` in `internal/server/httpapi` failed before.
