# kb10-node-dies-answering

Status: fixed.

**Found by** the project's own docs and journal, which stated it as a limit. The independent check of clients' records, by a model, wrote a script for it.

**How it showed.** A node was killed under load, and 9 of 600 GETs that lost their connection permitted a write.

**Cause.** A fetch was announced just before its last write, so that a 200 would always permit one. [The earlier entry](../fetches.md#what-cannot-be-closed) chose that side.

**Fix.** It is announced just after. The script now shows 0 of 2,400, though it did not always show the bug before. The simulation no longer excuses any write after a failed fetch.

**Siblings.** Bytes that were written and then lost are [kb9-lost-answer](kb9-lost-answer.md).

**Cost.** A 200 whose node dies at once may permit no write: see [KB16](KB16.md).

**Test.** `TestReadIsSettledOnlyOnceItsAnswerIsWritten` in `internal/server/httpapi`.
