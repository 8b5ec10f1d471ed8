# pages-settle-out-of-order

Status: fixed.

**Found by** the independent test of the fixes to listings, cancellations and charsets, by a model.

**How it showed.** After the fix of [first-page-forgives-listing](first-page-forgives-listing.md), an agent that listed all pages again, through the nodes in turn, was sometimes rejected.

**Cause.** Each node posts a page's receipt after the answer. The second page's could be placed before the first's, when the old record still reached from the start, and so replaced nothing. The fix had assumed that a round of Raft always lay between them.

**Fix.** A later page's record keeps what the page covered, and replaces again when an earlier page is settled. Making it wait for the earlier page would have blocked every listing behind a receipt that was lost.

**Cost.** Two names for each later page that is still a record of its own.

**Test.** `TestPagesReplaceInWhateverOrderTheyAreSettled` in `internal/core/session`.
