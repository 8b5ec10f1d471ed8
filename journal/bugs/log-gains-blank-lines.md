# log-gains-blank-lines

Status: fixed.

**Found by** the second independent test of the mended merges, by a model.

**How it showed.** A log that had a blank line after its entries, or below its title, got one between two merged entries. A table there was never merged. No release had this.

**Cause.** [The fix for joined records](log-joins-two-records.md) took any blank line beside a run for the end of a record, though the base had it already.

**Fix.** Only a blank line that a writer has added keeps runs apart. One that the PUT's run has taken over is not kept below it too.

**Test.** `TestRecordsOfALogStayApart` in `internal/gateway/merge`.
