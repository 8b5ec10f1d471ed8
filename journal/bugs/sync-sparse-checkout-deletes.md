# sync-sparse-checkout-deletes

Status: fixed.

**Found by** the independent test of what the product assumes of other programs, by a model.

**How it showed.** `git sparse-checkout set` deleted the shards of the folders that it hid.

**Cause.** A missing file was taken for a deletion.

**Fix.** A missing file that git marks as skipped is passed over, in both directions, until it is back.

**Siblings.** When it comes back it has git's text, which is weighed from the mark of when it was last seen.

**Test.** `TestASparseCheckoutDeletesNothing`, in `internal/cli/mirror`.
