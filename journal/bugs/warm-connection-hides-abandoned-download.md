# warm-connection-hides-abandoned-download

Status: fixed.

**Found by** the independent review of the design, by a model.

**How it showed.** On a connection whose receive buffer had grown, a download of 1 or 3 MiB was dropped unread and counted as delivered, 6 times of 6.

**Cause.** The node bounded the bytes that were unsent, and the client's kernel took them all.

**Fix.** A kernel that closes with bytes unread sends a reset, and the node then takes the delivery back. The script now gets 409, 6 times of 6.

**Cost.** That of [kb9-lost-answer](kb9-lost-answer.md), whose limits apply here too.

**Test.** `TestAnswerThatIsDroppedUnreadReplacesNothingAndPermitsNothing` in `internal/server/httpapi`.

**Since then.** [Proof by close](../delivery.md) has ended the sparing of fetches. The tests are now `TestRefetchHelpsOnlyOnceItsClientHasClosedInGoodOrder` and `TestFirstFetchThatIsDroppedUnreadPermitsNothing` in `internal/server/httpapi`.
