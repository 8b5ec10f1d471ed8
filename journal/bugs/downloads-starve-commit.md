# downloads-starve-commit

Status: fixed.

**Found by** the independent test of the read rules, by a model.

**How it showed.** While a session kept 24 downloads going, 12 of its 22 commits got 503 at their deadline.

**Cause.** Each late or broken answer sent back every commit of its session whose view lacked it.

**Fix.** The leader notes such an event under its fetch's request ID, and sends back only a commit that rests on that fetch. The script now shows 0 of 12.

**Siblings.** Broken answers, such as 412s, had the same effect. Withdrawn reads, cancellations and deliveries that are taken back still send back every commit, since they change what counts.

**Cost.** A slot in the leader's window of keys for each such event.

**Test.** `TestSessionsDownloadsDoNotStarveItsCommits` in `internal/node`, and `TestCommitIsPlacedOnlyOnCompleteEvidence` in `internal/core/sequencer`.
