# two-long-posts-share-a-date

Status: fixed.

**Found by** the independent test of the third fix to retries, by a model.

**How it showed.** An agent with a token had two keyed MCP writes time out at a paused node, both chunked or of one length. It fetched elsewhere and retried both there. A teammate was overwritten 225 times of 400.

**Cause.** A post that waited for its token was filed by its length, as a refused one had been in [second-unread-post-forgotten](second-unread-post-forgotten.md). All four copies shared one entry, and the first to come spent it.

**Fix.** A post that waits is no longer filed by its length. The node keeps a list of the connections that have a key on its way. A later keyed post of that sender and about that length waits until those have shown their keys, for 2 s at most.
That also ended the special case by which a post spent its own entry. The script then showed 0 of 400.

**Not built.** Dating the later post by the earlier without waiting was [a bug already](expect-dates-other-mcp-write.md). A wait with no limit would let one stalled upload refuse all of its session's writes of that length.

**Cost.** A keyed MCP write can wait up to 2 s for an upload of its own session that has the same length, or is chunked like it. A post that has waited is searched for its keys.

**Test.** `TestRetryWaitsForThePostsThatHaveYetToShowTheirKeys` in `internal/server/httpapi`, which failed before, and `TestSlowPostThatWasBadInputDatesNoOtherWithItsKey`.
