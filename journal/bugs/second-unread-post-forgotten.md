# second-unread-post-forgotten

Status: fixed.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** An MCP client with a token posted two keyed writes, chunked, and both got 503 in an outage. It fetched the second's shard, and repeated both at the same node. The second overwrote a teammate, 4 times of 4.

**Cause.** A post that is refused before its body is read was filed by its sender and its length, and all chunked posts have the same. They shared one entry, which the first keyed post to come spent.

**Not built.** An entry for each refused post would mend this script and not the kind: a new write of that length would still spend one, and be rejected for nothing.

**Fix.** The node reads the post before it refuses it. It keeps none of it, and only looks for the keys as it goes by, so it needs 16 KiB whatever the post's size. A client that sent `Expect: 100-continue` is told to go on.

The first form of that search missed a key in arguments that were encoded as one string, which the parser had found. A reader of the change, a model, saw that within minutes.

**Siblings.** A post that was refused for memory part of the way through lost what had been read, and a chunked one was then read again from the middle of a chunk. Both now go on from where they were. The keys in a post that broke off are filed too.
One that broke off before its key is still known by its length, which is part of [kb7-retry-after-503](kb7-retry-after-503.md).

**Cost.** An MCP post of over 16 KiB, or a chunked one, gets its 429 or 503 only after its upload, or after 4 to 8 s of it. So a busy node receives bodies that it used to cut short.

**Tests.** `TestEachChunkedPostThatWasRefusedUnreadDatesItsRetry` and `TestPostThatIsRefusedUnreadDatesItsRetryAndNoOtherPost` in `internal/server/httpapi`, which both failed before, `TestEachChunkedPostThatWasRefusedForLoadDatesItsRetry` beside them, and `TestKeysAreFoundWhereverAPostIsCut` in `internal/server/mcpapi`.
