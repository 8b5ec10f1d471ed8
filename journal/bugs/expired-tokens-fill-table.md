# expired-tokens-fill-table

Status: fixed.

**Found by** a model that exchanged identities for hourly tokens, as a platform team would.

**How it showed.** The table was full at 16,709 tokens, and stayed full for a day after all had expired. Five thousand agents would have been locked out in their fourth hour.

**Cause.** An expired token is kept for a day, only so that its holder is told why it is refused.

**Fix.** All expired tokens go when their room is needed. Dropping only the oldest would have scanned the table for every later token.

**Test.** `TestExpiredTokensMakeRoomForNewOnes` in `internal/server/access`.
