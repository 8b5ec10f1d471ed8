# expect-dates-other-mcp-write

Status: fixed.

**Found by** the independent test of the second fix to retries, by a model.

**How it showed.** With no fault, an MCP write got `unread_target` beside another post of the session that had `Expect: 100-continue` and about its length, 10 times of 10.

**Cause.** The fix of [token-retry-overtakes-first-copy](token-retry-overtakes-first-copy.md) filed every request with `Expect` as a possible first copy. An MCP post whose body is unread is filed by its length, so it passed for a copy of others.

**Fix.** Only a plain commit is filed there. An MCP post with `Expect` is filed when it is refused, as before.

**Cost.** A retry could overtake such a post while that waited, until [two-long-posts-share-a-date](two-long-posts-share-a-date.md) was fixed.

**Test.** `TestAPostThatWaitsToBeToldToGoOnDatesNoOtherOfItsLength` in `internal/server/httpapi`, which failed before.
