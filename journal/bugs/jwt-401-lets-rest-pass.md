# jwt-401-lets-rest-pass

Status: fixed.

**Found by** the independent test against the specifications, by a model.

**How it showed.** A chunked PUT got 401 for a JWT that had just expired. Its client renewed that, and sent what was left of its stream. The shard lost its start.

**Cause.** Every answer but 429 and 503 ended the doubt about an upload.

**Fix.** A 401 whose [session is known](jwt-expiry-drops-cancellation.md) keeps the doubt, under that session. Before any 401 or 407 the node also uses the stream up, so that the retry of a client that sends credentials only when asked is empty, and is refused.

**Cost.** The 401 of a chunked upload that stalls comes up to a few seconds later.

**Test.** `TestTheRestOfAStreamIsRefusedAfterItsTokenHadExpired` in `internal/server/httpapi`.
