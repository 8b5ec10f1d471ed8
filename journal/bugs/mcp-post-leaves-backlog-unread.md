# mcp-post-leaves-backlog-unread

Status: fixed.

**Found by** the independent test of the third fix to retries, by a model.

**How it showed.** A keyed MCP write timed out at a paused node, and its retry came just after the node resumed. A teammate was overwritten 148 times of 400 at 300 KB, and 164 of 300 with `Expect`.

**Cause.** In the fix of [late-retry-overtakes-first-copy](late-retry-overtakes-first-copy.md) a request left the backlog when it first waited, and a long post waits before its key has been read.

**Fix.** That of [two-long-posts-share-a-date](two-long-posts-share-a-date.md). The script then showed 0 of 400. Keeping such a post in the backlog would have let one slow upload hold up every session's commits.

**Cost.** As there.

**Test.** `TestRetryWaitsForThePostsThatHaveYetToShowTheirKeys` in `internal/server/httpapi`, which failed before.
