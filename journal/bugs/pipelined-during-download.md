# pipelined-during-download

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** A PUT that was sent on the connection of an unfinished download gained from it, 18 times of 18.

**Cause.** The node looked behind a request before the steps that wait, and not after.

**Fix.** The look is the last step before the answer's last write. A pipelined request is dated by the first of the requests ahead of it, so none of their reads can help it, and it needs no barrier of its own in advance. The script now shows 0 of 18.

**Siblings.** [pipelined-during-late-record](pipelined-during-late-record.md), [blank-line-hides-pipelining](blank-line-hides-pipelining.md), [get-with-body-hides-pipelining](get-with-body-hides-pipelining.md) and [commit-unseen-behind-held-answer](commit-unseen-behind-held-answer.md).

**Cost.** A client that never lets its pipeline empty has every commit dated by the pipeline's start.

**Test.** `TestCommitPipelinedDuringADownloadGainsNothingFromIt` in `internal/server/httpapi`.
