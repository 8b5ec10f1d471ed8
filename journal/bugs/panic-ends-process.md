# panic-ends-process

Status: fixed for pure work, and open for the rest.

**Found by** the independent review of the design, by a model.

**How it showed.** By reading: only the operators' routes recover from a panic. Any other bug that a request meets ends its node, and a proxy then carries that request to the next.
And where a panic is recovered, it could leave a replica's mutex held, so that the node would hang in place of stopping.

**What was fixed.** The panics that a request is known to cause: [observe-repeat-crash](observe-repeat-crash.md), [token-refresh-panic](token-refresh-panic.md) and [full-node-panics-on-expect](full-node-panics-on-expect.md).
And the hang: a panic under a replica's mutex now frees it, takes the replica out of use, and stops the node as a failed disk does.

A panic in pure work now costs its request a 500 `internal_error`, and is logged with its stack (`internal/base/pure`). That covers the decoding of JSON and of S3's requests, patches, edits, adds, parts, `--valid` and searches.
A diff or a sample of waste is left out instead. Two things there are shared, and are thrown away after a panic: a convoy's draft, and what has been found out about a text.
Without the second, a walk that broke off left its pointer noted as absent, and the next reader got a false 404. A commit that may already be in the log gets 503, and a key keeps its first arrival.
If a search panics on another node, that node survives, and the search ends in 503.

**What is left, and why.** An agent's request that meets an unknown bug anywhere else still ends the process. That includes the parsing of HTTP, and the choice of a write's label and delta, which use the batch's memory. I did not add `recover` there. One goroutine serves a batch of requests that share a round,
and their steps change the gateway's copies of sessions, its cache and its sent set. A node that went on after a panic in the middle of those could accept a stale write, or hang,
which is worse than a stop that the cluster rides out. No request is known that does it.

**Cost.** A deferred call each time that a replica's mutex is taken, and a few for each write.

**Tests.** `TestAPanicInAReplicaStopsTheNodeAndDoesNotHangIt` in `internal/replica`. `TestAPanicInAnAgentsRequestDoesNotEndTheProcess` in `internal/server/httpapi` plants a bug outside pure work, and is expected to fail.
`TestAPanicInAWriteCostsOnlyItsCommit` in `internal/gateway`, `TestAPanicLeavesNoFalseFindings` in its `part`, `TestAPanicInASearchIsItsError` in `internal/base/grep` and `TestAPanicInDecodingGets500` in `internal/server/s3api` all failed before.
