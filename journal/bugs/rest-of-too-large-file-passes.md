# rest-of-too-large-file-passes

Status: fixed.

**Found by** the independent test of the fixes to streams and tools, by a model.

**How it showed.** Python's `http.client` sent a file of 7 MB with a `Content-Length`, at 1 MB/s. It met a reset in place of the 413. Its retry had the last 3.97 MB, which replaced the shard.

**Cause.** [A cut after a refusal](rest-of-stream-passes.md) counted as a break only if some of the body had been read. A stated length is refused before any is.

**Fix.** It counts after every 413. Other final refusals of a head do not depend on the length, so the rest gets them too.

**Cost.** If a client keeps its connection open for 4 s after such a 413, its next text for that shard gets one 400.

**Test.** `TestTheRestOfAFileThatWasCutOffAsTooLargeIsRefused` in `internal/server/httpapi`.
