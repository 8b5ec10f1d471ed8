# advised-numbers-shares-serials

Status: fixed.

**Found by** the independent test of the fixes to merges, by a model.

**How it showed.** `next_ticket` rose as `tickets_left` fell, and `numbers:1%` was advised. 70 of 100 tickets were then given twice.

**Cause.** The first fix excused a rise that another number's fall matched, for the sake of `spent` and `left`. A serial number beside a stock looks the same.

**Fix.** The exception is gone. Any rise rules the kind out.

**Cost.** A budget that counts what is spent gets no declaration from the advice.

**Test.** `TestOnlyADeclarationThatSafelySavesTheLossesIsAdvised` in `internal/server/waste`.
