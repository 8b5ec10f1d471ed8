# pipelined-first-copy-overtaken

Status: fixed.

**Found by** the independent test of the third fix to retries, by a model.

**How it showed.** An agent sent a GET and a stale keyed PUT on one connection to a paused node, timed out, fetched elsewhere and retried there. The retry was accepted 8 times of 8.

**Cause.** The backlog counted one request for each connection. And if the client had gone, the connection ended at the GET's answer, so the PUT was never read.

**Fix.** After a stall, a connection with a request behind the present one is on the list of [two-long-posts-share-a-date](two-long-posts-share-a-date.md), so its sender's later keyed commits wait for it.
That alone passed the new test, and the script still showed 8 of 8, since its client hung up. Such a connection is now shut for writing and read on. Its commits are not begun, but their keys are filed. The script then showed 0 of 8.

The fault test then failed once in CI, for the first 6 agents of 300. Presumably the node had begun their GETs before the signal stopped it, and it listed a connection only if it knew of a stall by then.
It now lists every connection that has a further request in its buffer, and heeds the list during a backlog and for 2 s after. The test's case `just before it` failed before that. The fault test also waits now until the node has stopped,
and takes an accept that comes after the wait has run out for the open bug below. It times each answer for that, since a reviewer found that one slow answer had excused them all.

**What is left.** With no stall, behind a request that was begun before both the stall and the first copy came, or for another session than that of the request ahead, a pipelined first copy is unknown until its turn. That is part of [kb7-retry-after-503](kb7-retry-after-503.md).

**Cost.** After a stall, a session that pipelines can have a keyed commit on another connection wait up to 2 s. The GETs in an abandoned pipeline count as fetches that failed.

**Test.** `TestRetryWaitsForAFirstCopyThatWasPipelinedInAStall` in `internal/server/httpapi`, which failed before, and the case `pipelined` of `TestRetryAtAPausedNodeIsDatedByItsFirstCopy` in `internal/verify/faulttest`.
