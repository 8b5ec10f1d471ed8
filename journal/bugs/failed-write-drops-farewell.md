# failed-write-drops-farewell

Status: fixed.

**Found by** `TestAPodReturnsAsAnotherGoesPending`, which failed once on a busy machine.

**How it showed.** Node 1 stopped cleanly, with node 0 as its deputy. Node 2 then returned and waited for node 1, as if node 0 had not had its farewell.

**Cause.** A write that failed closed its connection at once, with any frames that had come and were still unread. A busy deputy that wrote to the stopped node could so lose the farewell. The logs do not show that this is what happened in that run. A full inbox could drop it too.

**Fix.** If the peer has ended the connection, the reader closes it, after the last frame.

**Cost.** None.

**Test.** `TestAPeersLastFrameIsReadThoughAWriteToItHasFailed` in `internal/net/transport`.
