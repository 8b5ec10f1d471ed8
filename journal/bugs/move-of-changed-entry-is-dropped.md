# move-of-changed-entry-is-dropped

Status: fixed.

**Found by** the independent random check of merges, by a model.

**How it showed.** Ann claimed T3, and Bob moved it to the top. He got 200, and nothing was moved.

**Cause.** A change was a bag of entries. A move was in no change, and the plan skipped a moved entry that it could not find.

**Fix.** Whatever a PUT moves or changes must be unchanged and unmoved in the current text. A session's own entries must not have moved either. [The design](../audited-merges.md) has the whole change.

**Tried, or not built.** The old plan took any longest rising series for the entries that stay. For two that change places that is a guess, so an entry now stays only if it is in every such series.

**Siblings.** A move past a step that another has just put beside the entry is refused too.

**Cost.** Two PUTs that reorder the same stretch of a list conflict.

**Test.** `TestAMoveIsAChange` in `internal/gateway/merge`.
