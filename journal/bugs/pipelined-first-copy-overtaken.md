# pipelined-first-copy-overtaken

Status: fixed.

**Found by** the independent test of the third fix to retries, by a model.

**How it showed.** An agent sent a GET and a stale keyed PUT on one connection to a paused node, timed out, fetched elsewhere and retried there. The retry was accepted 8 times of 8.

**Cause.** The backlog counted one request for each connection. And if the client had gone, the connection ended at the GET's answer, so the PUT was never read.

**Fix.** After a stall, a connection with a request behind the present one is on the list of [two-long-posts-share-a-date](two-long-posts-share-a-date.md), so its sender's later keyed commits wait for it.
That alone passed the new test, and the script still showed 8 of 8, since its client hung up. Such a connection is now shut for writing and read on. Its commits are not begun, but their keys are filed. The script then showed 0 of 8.

The fault test then failed once in CI, for the first 6 agents of 300. Presumably the node had begun their GETs before the signal stopped it, and it listed a connection only if it knew of a stall by then.
It now lists every connection that has a further request in its buffer, and heeds the list during a backlog and for 2 s after. The test's case `just before it` failed before that. The fault test also waits now until the node has stopped,
and takes an accept that comes after the wait has run out for the open bug below. It times each answer for that, since a model's review found that one slow answer had excused them all.

**With no stall.** The same happened behind any slow request, such as a download that its client did not take. On a real node the retry was accepted 15 times of 15, with the first connection open or closed.
A node now parses the heads in the input that it has taken from a connection, when it takes up a request and when it has answered one, and files their keys. It serves none of them early, and waits for nothing. The script then showed 0 of 15.

**Not built.** Heeding that list with no stall would hold up to 2 s every keyed commit of a session that pipelines, and a download can outlast that.
Dating every such commit by the pipeline would reject an honest agent for as long as it keeps one going.

**What is left.** A first copy is unknown if the node has not read it: it came while the request ahead was being served and that has not ended, or it lies behind a chunked body, or past what was read. That is at most 16 KiB with a head, and 1 KiB with an answer.
To know it, a retry would have to read the sockets of its session's other connections, which their own goroutines own and TLS hides. That is part of [kb7-retry-after-503](kb7-retry-after-503.md).

**Cost.** After a stall, a session that pipelines can have a keyed commit on another connection wait up to 2 s. The GETs in an abandoned pipeline count as fetches that failed. The head of a pipelined request is parsed twice or more.

**Test.** `TestRetryWaitsForAFirstCopyThatWasPipelinedInAStall` in `internal/server/httpapi`, which failed before, and the case `pipelined` of `TestRetryAtAPausedNodeIsDatedByItsFirstCopy` in `internal/verify/faulttest`.
`TestRetryIsDatedByAFirstCopyBehindASlowRequest` failed before too. `TestAPipelinedKeyDatesNoOtherCommit` and `TestPipelinedCommitThatWasBadInputDatesNoOtherWithItsKey` guard against needless rejections.
