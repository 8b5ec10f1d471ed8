# sync-merge-adds-a-line

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** Two edits in a run of twelve equal lines were merged into thirteen.

**Cause.** The library's diff made each edit an insertion and a removal of the run's last line. The two removals then counted as one.

**Fix.** Package `lines` pairs two lines only if every shortest diff does, and widens a change to every place where it could slide. Changes that might then touch are a conflict. See [the figures](../sync-origins.md#the-merge).

**Siblings.** Recovery after a kill uses the same merge.

**Test.** `TestTwoMonthsOfABudgetMerge` and `TestAMergeIsGitsOrAConflict` in `internal/base/lines`.
