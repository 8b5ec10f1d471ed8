# second-drop-stands

Status: fixed.

**Found by** a model that followed up an independent test's lead, on real processes.

**How it showed.** A client with a stale read dropped the answer to its fetch, tried again, dropped that too, and committed. The stale write was accepted, 6 times of 6.

**Cause.** The second fetch of a version was spared, for the sake of clients that always reset, though no commit had been rejected yet.

**Fix.** Fetches are spared only after a rejection; see [resetting-client-out-of-phase](resetting-client-out-of-phase.md). It now shows 0 of 6.

**Siblings.** A dropped fetch can be folded into the record before it, and is then not taken back. That takes an earlier delivered fetch of the same version, which either was read or is itself taken back, so it was left alone.

**Cost.** None.

**Test.** `TestAnswerThatIsDroppedAgainAndAgainReplacesNothing` in `internal/server/httpapi`.

**Since then.** [Proof by close](../delivery.md) has ended the sparing of fetches. The tests are now `TestRefetchHelpsOnlyOnceItsClientHasClosedInGoodOrder` and `TestFirstFetchThatIsDroppedUnreadPermitsNothing` in `internal/server/httpapi`.
