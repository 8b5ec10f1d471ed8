# dropped-listing-stands

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** Once a session had dropped one listing unread, every later one that it dropped stood, and a stale plan passed, 6 times of 6. It was a gap in the fix of [kb9-lost-answer](kb9-lost-answer.md).

**Cause.** Nothing cleared the node's memory of the first, and it knew a listing by its prefix alone.

**Fix.** That of [resetting-client-rejected-for-ever](resetting-client-rejected-for-ever.md): the mark is on the session's record, and ends with an accepted commit. The script now shows 0 of 6.

**Cost.** None. Two listings that are dropped in a row, with a rejection between them, still look like those of a client that always resets.

**Test.** `TestListingThatIsDroppedIsTakenBackThoughOneWasBefore` in `internal/server/httpapi`.

**Since then.** [Proof by close](../delivery.md) has ended the sparing of fetches. The tests are now `TestRefetchHelpsOnlyOnceItsClientHasClosedInGoodOrder` and `TestFirstFetchThatIsDroppedUnreadPermitsNothing` in `internal/server/httpapi`.
