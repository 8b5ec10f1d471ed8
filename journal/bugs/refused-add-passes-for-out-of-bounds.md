# refused-add-passes-for-out-of-bounds

Status: fixed.

**Found by** `TestContract`, once edits of parts could join [convoys](../convoys.md). By reading, adds had the same fault before. No release has either.

**How it showed.** An edit that did not fit got 409 `out_of_bounds`, as its key's outcome, where 422 `edit_mismatch` was due.

**Cause.** The refusal was sent back by the leader, whose window was too short, and the commit was judged again as a rider. A rider's write is not composed, so it kept its earlier failure, and any failure that is left at that step was taken for a broken bound.

**Fix.** A write that has failed on its base does not ride.

**Test.** `internal/gateway/testdata/parts.txt`, with the tiny window.
