# checker-excuses-put-after-merge

Status: fixed.

**Found by** the independent tests of the fixes to reads and to merges, by a model.

**How it showed.** The checker passed any `unread_target` after a merge and a fetch, also of an honest PUT, and for ever.

**Cause.** Its new rule was wider than the product's.

**Fix.** It ends with the fetch that follows such a rejection, and never covers a PUT that only adds to the fetched log. The product accepts that PUT without a look at the earlier text.

**Tried, or not built.** For a list the checker does not ask which text the PUT is nearer to. The product rejects once if the earlier text is no longer kept, which no history shows. So the checker counts its uses as an excuse.

**Test.** `TestAPutIsUnreadOnlyAfterAMergeAndAFetch` in `internal/verify/check`.
