# mounted-retry-forgets-first-copy

Status: fixed.

**Found by** a model, while it listed every wait between a request's head and the gateway.

**How it showed.** A stale PUT came to a mount, with its session in the query, at a node that had yet to learn the cluster's naming. It waited there, or got 503. The agent fetched the shard and sent the PUT again with its key, to the same node, and got 200. Under `/v1/shards` the same history got 409.

**Cause.** A mount refuses a query that holds more than the session's name, and so needs the naming. It waited for that before the request was known to be a commit, so nothing noted its key.

**Fix.** Finding a request's route is now a function of its head, and never waits. The query is checked after that.

**Test.** `TestRetryIsDatedByAFirstCopyThatWaitedForTheNaming` in `internal/server/httpapi`, which failed before.
