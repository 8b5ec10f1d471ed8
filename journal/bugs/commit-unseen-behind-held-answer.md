# commit-unseen-behind-held-answer

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A PUT lay behind a slow answer for two seconds, and a fetch on another connection excused it, 3 times of 3.

**Cause.** A pipelined request was dated when the node found it, which was at the end of the answer ahead.

**Fix.** A pipelined request is dated by the first of the requests ahead of it, so none of their reads can help it, and it needs no barrier of its own in advance. The script now gets 409, 3 times of 3.

**Cost.** Reads that were made during the slow answer do not help the commit behind it.

**Test.** `TestCommitBehindAHeldAnswerIsDatedByTheRequestAhead` in `internal/server/httpapi`.
