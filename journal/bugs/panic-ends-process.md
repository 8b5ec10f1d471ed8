# panic-ends-process

Status: narrowed, still open.

**Found by** the independent review of the design, by a model.

**How it showed.** By reading: only the operators' routes recover from a panic. Any other bug that a request meets ends its node, and a proxy then carries that request to the next.
And where a panic is recovered, it could leave a replica's mutex held, so that the node would hang in place of stopping.

**What was fixed.** The panics that a request is known to cause: [observe-repeat-crash](observe-repeat-crash.md), [token-refresh-panic](token-refresh-panic.md) and [full-node-panics-on-expect](full-node-panics-on-expect.md).
And the hang: a panic under a replica's mutex now frees it, takes the replica out of use, and stops the node as a failed disk does.

**What is left, and why.** An agent's request that meets an unknown bug still ends the process. I did not add `recover` there. One goroutine serves a batch of requests that share a round,
and their steps change the gateway's copies of sessions, its cache and its sent set. A node that went on after a panic in the middle of those could accept a stale write, or hang,
which is worse than a stop that the cluster rides out. No request is known that does it.

**Cost.** A deferred call each time that a replica's mutex is taken.

**Tests.** `TestAPanicInAReplicaStopsTheNodeAndDoesNotHangIt` in `internal/replica`. `TestAPanicInAnAgentsRequestDoesNotEndTheProcess` in `internal/server/httpapi` plants a bug, and is expected to fail.
