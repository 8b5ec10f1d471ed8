# merged-page-skips-change

Status: fixed.

**Found by** the independent test of the fixes to deadlines and the feed, by a model.

**How it showed.** A follower lost a page, got a shorter one, and then lost eight more answers. Its commit got 200, though it had never been shown another session's write.

**Cause.** Two records of one subject are merged into the one that is first in the log, whose version was taken for the older. A later page of a feed can end at a lower position.

**Fix.** A merged record of a feed has the lower of the two versions.

**Cost.** None.

**Test.** `TestMergedPagesOfTheFeedKeepTheLowestVersion` in `internal/core/session`.
