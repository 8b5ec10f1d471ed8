# unchecked-posts-take-memory

Status: fixed.

**Found by** the independent test of the fixes of [token-loses-cancellation](token-loses-cancellation.md) and [mcp-refusal-kills-python-agent](mcp-refusal-kills-python-agent.md), by a model.

**How it showed.** With no majority, 10,000 connections with a token that was never issued each posted 256 pings, and did not read the answer. A node with `--memory 512MiB` grew to 1,077 MiB.

**Cause.** The second of those fixes repeats a refusal for each request of a batch, and nothing is charged for that answer.

**Fix.** A batch of over eight messages is refused by its HTTP status, as it was before.

**Siblings.** A kept notice is bounded in size and in number.

**Cost.** Such a batch gets no tool errors.

**Test.** A step of `TestARefusalForLoadIsAToolError` in `internal/server/httpapi`, which failed before.
