# outage-rejects-repeated-lock

Status: fixed.

**Found by** the independent test of the core under overload and faults, by a model.

**How it showed.** A session's creates of two locks were refused, and both were then freed. It repeated the first during an outage, and got 503. Its retry got a replayed `stale_read` for the second lock.

**Cause.** After a 503 the node goes on judging a copy of the commit that has no content. A repeated request is known by its digest, and that copy had another.

**Fix.** The copy is given the original's digest, as it already was for its key. No other fix was tried.

**Cost.** A commit that gets 503 is hashed once more.

**Test.** `TestRepeatedCreateThatMeetsAnOutageIsNotHeldToALaterRefusal` in `internal/node`.
