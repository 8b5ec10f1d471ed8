# two-drops-end-take-backs

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A client dropped two answers of one shard around a rejection, and then made 20 clean commits. Its first drop of another shard stood, and a stale write was accepted, 4 times of 4. The fix of [resetting-client-out-of-phase](resetting-client-out-of-phase.md) had caused it.

**Cause.** A session that had shown the habit of resetting kept it until its memory ended.

**Fix.** The habit ends after four accepted commits with no reset among them. It is more than one because a client may make several commits from one fetch. The script now shows 0 of 4.

**Cost.** A client that resets only now and then loses a commit each time that it starts again.

**Test.** `TestTwoDropsDoNotSpareALaterOneOnceTheClientHasStoppedResetting` in `internal/core/session`.

**Since then.** [Proof by close](../delivery.md) has ended the sparing of fetches. The tests are now `TestRefetchHelpsOnlyOnceItsClientHasClosedInGoodOrder` and `TestFirstFetchThatIsDroppedUnreadPermitsNothing` in `internal/server/httpapi`.
