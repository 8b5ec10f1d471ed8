# retry-forgets-first-copy

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** A stale PUT with a key got 503 or 429. Its agent fetched the shard and sent the PUT to the same node again, and it was accepted. That showed 3 times of 3 for each of: a token in an outage, `Expect: 100-continue` in an outage, and the limit on connections.

**Cause.** Only the gateway and the queue remembered a refused key, and these refusals come before both. Two of them come before the session is known.

**Fix.** One place notes every commit that ends in 429 or 503, or whose upload breaks off, with the keys in an MCP post. If the session is not known, it is filed under what the request says of its sender, until a copy comes. The script now shows 0 of 9. The first form of this fix [rejected other sessions](refusal-rejects-other-sessions.md) and [missed long posts](long-mcp-retry-forgets-first-copy.md).

**Not built.** Filing it under the key alone would reject every session that numbers its keys in the same way.

**Cost.** A node keeps up to 65,536 such requests, and heeds them for an hour. While it has any, each commit is looked up among them, and an MCP post with a key is parsed twice. It does not go on judging them, so a retry at another node is [still a new arrival](kb7-retry-after-503.md).

**Tests.** `TestRetryIsDatedByAFirstCopyThatNeverReachedTheGateway`, `TestRetryIsDatedByAFirstCopyWhoseUploadBrokeOff` and `TestRetryIsDatedByAFirstCopyOverTheLimitOnConnections` in `internal/server/httpapi`.
