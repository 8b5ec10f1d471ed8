# pipeline-keeps-first-sender

Status: fixed.

**Found by** an independent test of the fixes to retries and cancellations, by a model.

**How it showed.** A paused node got one pipeline: `GET /healthz`, a GET of a session, and its stale keyed PUT. The agent fetched elsewhere, and retried at that node on a second connection.
The retry was accepted 189 and 399 times of 450, and 315 times with another session's GET at the front.

**Cause.** A retry waited only for the pipelines that were listed under its own sender, and a pipeline stayed listed under that of its first request.

**Fix.** The later fix of [pipelined-first-copy-overtaken](pipelined-first-copy-overtaken.md) files each pipelined key under its own sender, as soon as the node has read it. The script then showed 0 of 450, with either request at the front.
The list is unchanged, so a retry may not wait for a first copy that the node has not read. That is part of [kb7-retry-after-503](kb7-retry-after-503.md).

**Cost.** None of its own.

**Test.** `TestRetryIsDatedByAFirstCopyInAPipelineThatAnotherSenderBegan` in `internal/server/httpapi`, which fails without that filing.
