# expired-token-issues-tokens

Status: fixed.

**Found by** the independent test of the fixes to tokens, by a model.

**How it showed.** `token issue` waited out a pause of the leader. It was applied 1.2 s after the admin token behind it had expired, and handed out a permanent admin token. A PUT beside it got 401.

**Cause.** The fix of [revoked-token-sets-observe](revoked-token-sets-observe.md) gave the write of the table no claim for the leader to check. That write lands only on the table that its tokens were checked against, which was taken to be enough. But an expiry changes no table.

**Fix.** One write holds the changes of many requests. It carries the claim of the token among them that expires first. If that is refused, its requests get 401, and the others are written again without them.

**Siblings.** A revocation by a token that has expired goes the same way. Every other change already carried a claim.

**Cost.** The changes that shared a write with an expired token take two more rounds.

**Test.** `TestNoTokenIsIssuedOrRevokedByOneThatHasExpired` in `internal/server/httpapi`.
The finder's script had 0 of 3 tokens issued.
