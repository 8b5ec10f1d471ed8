# long-mcp-retry-forgets-first-copy

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A stale MCP write of 22 KB got 503 in an outage, and after a fetch its retry at the same node was accepted, 4 times of 4. It was a gap in the fix of [retry-forgets-first-copy](retry-forgets-first-copy.md).

**Cause.** The key is in the body, and the node looked only at bodies that fit its buffer of 16 KiB.

**Fix.** A post that was not read is filed under its sender and its length. The next with a key, and with that length or up to 4 bytes more for a longer ID, is taken for its copy. All chunked posts have one length. The script now shows 0 of 4.

**Not built.** Reading the whole body would let a request that has no right yet, or no room, take megabytes.

**Cost.** A new call of the same length, or the next chunked one, may be rejected once. A retry that is encoded differently is not recognised.

**Tests.** `TestRetryIsDatedByAFirstCopyThatNeverReachedTheGateway` and `TestChunkedReadThatWaitedForItsTokenIsNoFirstCopyOfTheNextWrite` in `internal/server/httpapi`.
