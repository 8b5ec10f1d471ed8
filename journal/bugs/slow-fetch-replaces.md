# slow-fetch-replaces

Status: fixed.

**Found by** the independent test of recorded histories, by a model.

**How it showed.** A GET that waited in a cut-off node replaced a read whose commit was decided 0.4 s after the GET began, 6 times of 6.

**Cause.** A read's start was taken to be the barrier of the batch that recorded it.

**Fix.** If the session may have had a decision since the request arrived, the receipt of delivery carries the position of that arrival, and replaces only what was decided by then. The script now shows 0 of 6.

**Tried, or not built.** The read's own record cannot carry it: the gateway may not know that position until the verdict comes.

**Siblings.** The same date covers listings, and reads that are held for a hot shard or pipelined.

**Cost.** A few bytes in such a receipt, and no round.

**Test.** `TestDelayedFetchReplacesOnlyWhatWasDecidedBeforeItCame` in `internal/node`.
