# pipelined-copy-beyond-buffer

Status: fixed.

**Found by** the independent test of the fourth fix to retries, by a model.

**How it showed.** As [pipelined-first-copy-overtaken](pipelined-first-copy-overtaken.md), after its fix: 12 times of 12 over TLS with the first copy in a record of its own, and behind a PUT of 20 KB.

**Cause.** The node looked for a following request only in its own buffer.

**Fix.** After a stall it looks into the socket, and takes a request whose body is unread to have another behind it. The script then showed 0 of 6.

**Cost.** One more read for each request of a stall's backlog.

**Test.** The case `farBehind` of `TestRetryAtAPausedNodeIsDatedByItsFirstCopy` in `internal/verify/faulttest`, which had 244 stale accepts in 300 before.
