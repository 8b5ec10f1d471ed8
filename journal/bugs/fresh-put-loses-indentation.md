# fresh-put-loses-indentation

Status: fixed.

**Found by** the independent random check of merges, by a model.

**How it showed.** Bob fetched a list twice, and indented a key. Nobody had written since his second fetch. He got 200, and the change was gone.

**Cause.** His first read still counted, so the PUT was made as a merge, which [dropped the indentation](merge-drops-indentation.md).

**Fix.** Indentation counts. And a merge into the very bytes of its base stores the PUT's own bytes, once it has passed a merge's rules. [The design](../audited-merges.md) has the whole change.

**Siblings.** Two fetches that differed only in order were taken for the same, so a PUT from the first could undo another's move. `TestMergeHistories` in `internal/node` has both.

**Test.** `TestLayoutThatCanHaveAMeaningIsStoredOrRefused` in `internal/gateway/merge`.
