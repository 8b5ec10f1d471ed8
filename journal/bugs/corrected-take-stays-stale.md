# corrected-take-stays-stale

Status: fixed.

**Found by** the independent test of the fixes to parts and streams, by a model.

**How it showed.** After a 422 an agent took a line with another `old`. Each take by a teammate then rejected its next commit.

**Cause.** The attempt at [refused-line-take-reads-whole](refused-line-take-reads-whole.md) recorded a read that only a take with the same `old` ended.

**Fix.** That attempt is undone.

**Cost.** That bug is open again.

**Test.** `TestACorrectedTakeEndsItsRefusalsRead`.
