# pipelined-key-read-not-filed

Status: fixed.

**Found by** the independent test of the fixes to retries and notices, by a model.

**How it showed.** A stale keyed PUT came in one packet with the requests ahead of it, and was never answered. Its agent fetched the shard and retried at the same node, and was accepted, 5 times of 5.
Either the node was at `--max-connections`, or the PUTs ahead waited for their token in an outage until the client hung up. It was a gap in the fix of [pipelined-first-copy-overtaken](pipelined-first-copy-overtaken.md).

**Cause.** The node did not look behind a connection's last request, nor behind one whose body it had not yet taken from its buffer.

**Fix.** It looks behind such a request as soon as it has parsed the head, when the length says where the body ends. The script now shows 0 of 5 in both cases.

**What is left.** Behind such a request it sees only what came with the head, and nothing behind a chunked body. That is part of [kb7-retry-after-503](kb7-retry-after-503.md).

**Cost.** A comparison for each request. A full node parses the heads that came with a request which it refuses.

**Tests.** `TestRetryIsDatedByAFirstCopyBehindAConnectionsLastRequest` and `TestRetryIsDatedByAFirstCopyBehindCommitsThatWaitForTheirToken` in `internal/server/httpapi`, which both failed before.
