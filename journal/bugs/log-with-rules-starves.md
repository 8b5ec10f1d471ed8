# log-with-rules-starves

Status: fixed. No release had it.

**Found by** the second independent test of the mended merges, by a model.

**How it showed.** Four agents appended entries that each ended with `---`, and only the quickest ever got through. So it was with `Done.` and with the `}` of JSON records.

**Cause.** The audit takes prose for the label of the items below it. So each new entry lay under the end of the last one, which [another had written again](log-detail-joins-identical-entry.md).

**Fix.** Two runs commute if both begin with an item or a quote and end with prose. And a repeated line is no parent if both writers begin under it and the PUT writes it again.

**Siblings.** [The fix for joined records](log-joins-two-records.md) put a blank line between two new rows of a table, which was then refused. Only a blank line that a writer has added now keeps runs apart.

**Test.** `TestEntriesOfALogMayEndWithOneLine` in `internal/gateway/merge`.
