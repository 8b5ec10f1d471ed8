# ended-token-forgets-first-copy

Status: fixed.

**Found by** the independent test of clients and tokens, by a model.

**How it showed.** A keyed PUT, or a cancellation, waited at a paused or cut-off node while its issued token expired or was revoked. With the holder's next token the stale plan passed, 6 times of 6.

**Cause.** As in [jwt-expiry-drops-cancellation](jwt-expiry-drops-cancellation.md). The gateway's own 401, for a token that ends during a commit, also erased the key's entry.

**Fix.** That fix covers expiry. For revocation, a node remembers the tokens that its copy of the table has lost, and when it learnt of each. A request from up to an hour after that is filed under its session. The gateway keeps a key's entry after a 401.
A cancellation is heeded if it came while the node could still trust a copy that had its token. A later one may be a thief's, so the node only counts as no witness for that session.

**What is left.** A node that has restarted since the revocation takes the request for a stranger's. A cancellation with a revoked token does not bring back a read that a rejection had named.

**Test.** `TestRetryIsDatedByACopyWhoseTokenEndedWhileItWaited` in `internal/server/httpapi`.
