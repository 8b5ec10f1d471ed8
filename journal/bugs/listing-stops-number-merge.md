# listing-stops-number-merge

Status: fixed.

**Found by** the independent test of clients, by a model.

**How it showed.** `aws s3 sync` could never have a spend merged. Its own listing counted as a second value of the number.

**Cause.** Every read's text was taken for one that the PUT might have been made from. A session could not tell a HEAD from a range.

**Fix.** From version 10 the read of a HEAD or of a listed object is `Bare`. It must still hold, but no PUT is taken to be made from it. So is one on a page of the feed, once its session has had a decision. A range and a rejection's changes still count.

**Test.** `TestAReadThatShowedNoTextDoesNotStopASpend` in `internal/server/httpapi`.
