# next-poll-strands-feed-read

Status: fixed.

**Found by** the independent test of parallel calls and connectors, by a model.

**How it showed.** A follower got a page with a change, and polled again at once. Its next commit got `stale_read` for that change, in 45 to 99% of tries on an idle cluster. Later pages from its cursor did not help.

**Cause.** A page with a change waits for proof of its delivery, and an empty one does not. So the empty one was settled first, and ended the record of the page before it. When that page's proof came, nothing was left to replace the oldest read.

**Fix.** A page that does not reach back to the oldest read ends nothing while an earlier page is unsettled. Each receipt then has the later pages replace what they now can, as a listing's pages already did.

**A failed attempt.** At first only the unsettled pages were spared. With three pages the third then ended the second, which was needed to continue the first.

**Cost.** A receipt of a feed's page looks through that feed's records again, of which there are usually two.

**Test.** `TestPagesOfTheFeedMayBeSettledInAnyOrder` in `internal/core/session`.
