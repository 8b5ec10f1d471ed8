# reset-taken-for-clean-close

Status: fixed.

**Found by** a model that ran the project's tests under the race detector, on a busy machine.

**How it showed.** `TestClientThatResetsEveryConnectionGetsThrough` waited for ever for an answer to be taken back, in 2 runs of 4.

**Cause.** The kernel reports a reset to one system call only, and the end of the stream to all later ones. The look before a connection is parked could take that report. A dropped answer then stood, or one that had been read seemed to be proved lost.

**Fix.** The socket remembers that it was reset. The test then passed 20 times of 20.

**Cost.** None.

**Test.** `TestResetIsNeverTakenForTheEndOfTheStream` in `internal/net/socket`.

**Since then.** [Proof by close](../delivery.md) has ended the sparing of fetches. The tests are now `TestRefetchHelpsOnlyOnceItsClientHasClosedInGoodOrder` and `TestFirstFetchThatIsDroppedUnreadPermitsNothing` in `internal/server/httpapi`.
