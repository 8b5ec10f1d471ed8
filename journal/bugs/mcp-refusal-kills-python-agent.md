# mcp-refusal-kills-python-agent

Status: narrowed, still open.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** An agent on the official Python SDK (1.28.1), with an issued token, called `read` while the majority was away. It got HTTP 503, where the docs promise a tool error.
The SDK raises that in a task of its own, which cancels the agent's, 3 times of 3.

**Cause.** A request is identified and admitted before its body is read, so those refusals went out as plain HTTP.

**Fix.** A 429 or 503 for a post that has come whole is given to each of its requests inside a 200. A node that cannot identify the sender first reads the post, if it has room.
All such posts are charged to one session, so senders that nobody has checked get one session's share of the memory. A commit with a proxy's key is [left in doubt](mcp-repeat-told-did-nothing.md), like one that the gateway refuses.

**What is left.** An answer must name its request's ID, which may come last in the post. So these still get an HTTP status:

- A post that a busy node has no room for, if it is over 16 KiB, or chunked and over 2 KiB. The node passes over it without keeping it. Picking the ID out on the way needs a parser that holds no long string in memory, which the JSON library is not. That was not built.
- A large post that waits for `100 Continue`, or for memory, during an outage.
- A batch that has a notification, or [over eight messages](unchecked-posts-take-memory.md).
- Any post behind a proxy that reaches no node. The proxy does not read JSON-RPC, so no fix is possible there.

Nothing wrong is accepted in any of them. The session is the URL's, so an agent that connects again has lost nothing.

**Cost.** A client that retried by HTTP's 429 or 503 now gets the tool error, as it already did for the gateway's refusals. The metrics still count the refusal.

**Tests.** `TestAnOutageThatHidesItsTokenIsAToolError` and `TestARefusalForLoadIsAToolError` in `internal/server/httpapi`. Both failed before, and the second's large write is expected to fail.
