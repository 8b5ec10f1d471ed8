# second-unread-post-forgotten

Status: open.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** An MCP client with a token posted two keyed writes, chunked, and both got 503 in an outage. It fetched the second's shard, and repeated both at the same node. The second overwrote a teammate, 4 times of 4.

**Cause.** A post that is refused before its body is read is filed by its sender and its length, and all chunked posts have the same. They share one entry, which the first keyed post to come spends.

**What is left to try.** Read a short chunked body before refusing it, so that its keys are known. Keep an entry for each refused post, up to a bound, since each can cost a new call one rejection. Neither has landed.
Even then a new write can spend the entry of a long post, because the node never saw what would tell them apart.

**Test.** `TestEachChunkedPostThatWasRefusedUnreadDatesItsRetry` in `internal/server/httpapi`, which is expected to fail.
