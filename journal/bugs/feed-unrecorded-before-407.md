# feed-unrecorded-before-407

Status: fixed.

**Found by** the independent test of rights and tokens, by a model, from reading the code.

**How it showed.** A request for the feed, with a token that only reads, came through the node as a proxy with no proxy credentials. It was served, and recorded nowhere. A client such as Java's names its session only after a 407, and got none.

**Cause.** The feed is the one route that serves an agent with no session.

**Fix.** Through the proxy it asks for the proxy's credentials first.

**Cost.** A consumer that uses the proxy and wants no session must give it a password with an empty user name.

**Test.** `TestTheFeedAsksForTheProxysCredentials` in `internal/server/httpapi`.
