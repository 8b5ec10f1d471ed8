# slow-header-outlives-expiry

Status: fixed.

**Found by** the independent test of access and tokens, by a model.

**How it showed.** A request whose first byte came just before its token expired sent its headers slowly. Thirty seconds later it read a new shard, or deleted one.

**Cause.** The token was judged as of the request's first byte, and again only after a body.

**Fix.** It is judged as of the moment at which it is looked up, which is after the headers. It is also judged again when it is used: see [wait-outlives-token](wait-outlives-token.md).

**Cost.** One more reading of the clock for a request with a token.

**Test.** `TestSlowHeadersDoNotOutliveTheirToken` in `internal/server/httpapi`.
