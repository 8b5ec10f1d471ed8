# usual-answer-stalls-once-announced

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A GET of 50 KB stalled after 35,040 bytes, and permitted a write, 3 times of 3.

**Cause.** An answer of up to 64 KiB was assumed never to wait, so it was announced first.

**Fix.** That of [kb10-node-dies-answering](kb10-node-dies-answering.md). A write that does wait for over 100 ms is also recorded again before it is announced. The script now gets 409, 3 times of 3.

**Cost.** An agent that commits at once after such a slow answer may be rejected once.

**Test.** `TestReadIsSettledOnlyOnceItsAnswerIsWritten` in `internal/server/httpapi`, whose small answer stalls.
