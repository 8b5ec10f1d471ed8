# held-rejection-outlives-token

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** A rejection that was held for a second, after blind retries, was shown 0.9 s after its token's revocation had been answered.

**Cause.** The token was checked again only before a rejection's diffs.

**Fix.** It is checked before any rejection. The outcome stays with its key.

**Cost.** One look at the node's copy of the table for each rejection.

**Test.** `TestARejectionThatIsHeldDoesNotOutliveItsToken` in `internal/server/httpapi`.
