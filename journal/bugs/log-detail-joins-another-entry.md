# log-detail-joins-another-entry

Status: fixed.

**Found by** the independent random check of merges, by a model.

**How it showed.** Bob added the indented line "failed" to his last entry of a log. Ann had added an entry meanwhile, and the line landed under hers.

**Cause.** Any run at the end went to the current end, and the short way for appends parsed nothing.

**Fix.** The audit gives each line of a log its parent, and no line's parent may differ in the result. The short way is taken only if both runs are all prose, all items or all rows. [The design](../audited-merges.md) has the whole change.

**Tried, or not built.** Putting the line under Bob's entry would be right too, but a log's readers expect it to grow at one place.

**Siblings.** A line for the last heading or label, a row after another's note, and a line inside another's open fence.

**Cost.** Entries of several lines now have the whole log read for each merge.

**Test.** `TestALineOfALogKeepsItsParent` and `TestEachLineOfALogStaysUnderItsParent` in `internal/gateway/merge`.
