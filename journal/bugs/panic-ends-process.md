# panic-ends-process

Status: fixed for pure work. Any other panic still ends its node, but that request no longer reaches the next.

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

**Node after node.** From version 10, a node whose request panics first sends the other nodes that request's session, and cuts itself off. It waits up to 100 ms for that to leave, and then ends as before.
The others give that session 503 for ten minutes (`node/culprits.go`). It is the session and not the request, since a retry may differ, and 503 since the first copy may have been applied.
To answer 500 before ending was not built: S3's libraries repeat a 500.

That does not cover a panic before the session is known, in a step that a batch shares, or on another goroutine, such as a convoy's. Nor does it stop a second session from meeting the same bug.
A node that starts afterwards has not been told. It was tested in two halves, since no request is known that would show it on real nodes.

**Cost.** A session that only happened to meet broken state is refused for those ten minutes. A deferred call each time that a replica's mutex is taken, and a few for each write.

**Tests.** `TestAPanicInAReplicaStopsTheNodeAndDoesNotHangIt` in `internal/replica`. `TestAPanicInAnAgentsRequestDoesNotEndTheProcess` in `internal/server/httpapi` plants a bug outside pure work, and is expected to fail. It also checks that the session is blamed, and `TestASessionThatHasStoppedANodeReachesNoOther` the rest.
`TestAPanicInAWriteCostsOnlyItsCommit` in `internal/gateway`, `TestAPanicLeavesNoFalseFindings` in its `part`, `TestAPanicInASearchIsItsError` in `internal/base/grep` and `TestAPanicInDecodingGets500` in `internal/server/s3api` all failed before.
