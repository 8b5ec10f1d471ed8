# advised-stamp-hides-tasks

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** With the advised stamp `updated`, two agents both claimed "Get the guest list updated".

**Cause.** Any line with the declared text was a stamp, before it was asked whether it was an entry.

**Fix.** In lines, a stamp is the value after a label, and ends at the first word that is no part of a time or a writer's name. An item, a row or a label that occurs twice has none. The rest of the line is compared. [The design](../audited-merges.md) has the whole change.

**Tried, or not built.** Ending the value at a separator would hide "9:00 launch cancelled". Comparing its number of words would reject "9:00" against "9:01 by ann". A list of the words that a value may have errs towards rejection.

**Siblings.** Prose with the word was erased from a section, and overwritten in a log.

**Cost.** A stamp in words that the list lacks is compared from there on. A stamp in each entry is now part of its entry.

**Test.** `TestAStampIsOneLabelledValue` in `internal/gateway/merge`.
