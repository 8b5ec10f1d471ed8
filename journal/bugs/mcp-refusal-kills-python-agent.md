# mcp-refusal-kills-python-agent

Status: narrowed, still open.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** An agent on the official Python SDK (1.28.1), with an issued token, called `read` while the majority was away. It got HTTP 503, where the docs promise a tool error.
The SDK raises that in a task of its own, which cancels the agent's, 3 times of 3.

**Cause.** A request is identified and admitted before its body is read, so those refusals went out as plain HTTP.

**Fix.** A 429 or 503 for a post that has come whole is given to each of its requests inside a 200. A node that cannot identify the sender first reads the post, if it has room.
All such posts are charged to one session, so senders that nobody has checked get one session's share of the memory. A commit with a proxy's key is [left in doubt](mcp-repeat-told-did-nothing.md), like one that the gateway refuses.

**Large posts.** A node passes over a post that it has no room for, and an answer must name the request's ID. Decoding the post's start is not enough: the official SDKs for Python (1.28.1) and TypeScript both put the ID last.
So the node keeps 2 KiB of each end. It decodes the start as far as it goes, and takes an ID that is the post's last member from the end. That also serves a post that waits for `100 Continue` or for memory in an outage.
A Python agent that wrote 50 KB to a node at its limit on connections died before. It now gets the tool error, and its retry is accepted.

**Slow posts, and questions about the server.** A refused post is read to its end under the limits of any request. After 4 s it is entered like one that broke off, so that a retry is still dated by it.
A refused `initialize` or `tools/list` got a JSON-RPC error, which the SDK raises. A node that knows the cluster's settings now answers those.

**What is left.** These still get an HTTP status:

- A cancellation in an outage. A 202 would say that it holds on every node, which a node that is cut off cannot bring about. A notification has no ID, so no answer inside a 200 can refuse it. Other notifications, such as `initialized`, ask for nothing and get 202.
- A post that the node passes over, if it is over 2 KiB and is not one call of a tool with its ID near the start or last.
- A batch that has a cancellation, or [over eight messages](unchecked-posts-take-memory.md).
- Any post behind a proxy that reaches no node. The proxy does not read JSON-RPC, so no fix is possible there.

[Places for attempts](../admitting-attempts.md) cure none of these. They order the queue for work, whose refusals are tool errors already. These come from an outage, or from a lack of memory or connections.

A 200 with an error in its body would keep the SDK alive after a cancellation. That was weighed, and not built. The protocol demands an error status there, and a client that repeats a notice
until it gets no error would stop too soon, so a stale write could pass in place of this outage. The SDK of 1.28.1 sends no cancellation at a timeout. Later ones were not tried.

Nothing wrong is accepted in any of them. The session is the URL's, so an agent that connects again has lost nothing.

**Cost.** A client that retried by HTTP's 429 or 503 now gets the tool error, as it already did for the gateway's refusals. The metrics still count the refusal.

**Tests.** `TestAnOutageThatHidesItsTokenIsAToolError` and `TestARefusalForLoadIsAToolError` in `internal/server/httpapi`. Both failed before, as did `TestAnOutageIsAToolErrorForAPostThatWaitsToBeAskedFor`. The second's batches and notification are expected to fail.
`TestABusyNodeKeepsAnMCPClientGoing` is there too. `TestALongCallIsRefusedUnderItsOwnID` is in `internal/server/mcpapi`.
