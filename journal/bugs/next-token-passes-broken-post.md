# next-token-passes-broken-post

Status: fixed.

**Found by** the independent test of clients and tokens, by a model.

**How it showed.** An MCP write broke off before its key. The agent got its holder's next token, fetched again, and sent the same call. The stale plan passed, 6 times of 6, with no fault.

**Cause.** A request whose key is unread was filed only under its sender, which is a hash of its token and its session's name.

**Fix.** It is also filed under an [origin](half-a-head-is-no-first-copy.md), which has no token in it: its session if that is known. So are posts that are still coming, and connections that may hide a pipelined copy. The entry by sender stays, since release 9 asks only for that.

**What lost.** The name alone would have done without a third origin. But all agents whose tokens name their sessions have the same, which is none.

**What is left.** A pipelined copy whose key has been read is still filed by sender alone, until its turn comes.

**Test.** `TestRetryWithTheNextTokenGainsNothingFromAPostThatNeverShowedItsKey` in `internal/server/httpapi`.
