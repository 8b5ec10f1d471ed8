# jwt-401-lets-rest-pass

Status: fixed.

**Found by** the independent test against the specifications, by a model.

**How it showed.** A chunked PUT got 401 for a JWT that had just expired. Its client renewed that, and sent what was left of its stream. The shard lost its start.

**Cause.** Every answer but 429 and 503 ended the doubt about an upload.

**Fix.** A 401 whose [session is known](jwt-expiry-drops-cancellation.md) keeps the doubt, under that session. The node also uses the stream up first, as before a 503.

**What is left.** A request with no token at all has no session. To use up its stream too [let a stranger hold a node up](tokenless-chunks-starve-node.md).

**Cost.** The 401 of a chunked upload that stalls comes up to a few seconds later.

**Test.** `TestTheRestOfAStreamIsRefusedAfterItsTokenHadExpired` in `internal/server/httpapi`.
