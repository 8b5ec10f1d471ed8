# renewed-token-upload-gets-400

Status: fixed. It was never released.

**Found by** the independent test of the fixes to tokens, by a model.

**How it showed.** `curl -T -` got 401 for an expired JWT while it awaited its 100. The whole upload with a new JWT then got 400, as the rest of a stream.

**Cause.** The fix of [jwt-401-lets-rest-pass](jwt-401-lets-rest-pass.md) kept the doubt about an upload of which nothing had been sent, and which so had no start to compare.

**Fix.** A 401 leaves no doubt if the client awaits its 100 and has sent nothing. A 429 or a 503 still does, since it can come just as the client stops waiting.

**Test.** `TestTheRestOfAStreamIsRefusedAfterItsTokenHadExpired` in `internal/server/httpapi`.
