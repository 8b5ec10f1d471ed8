# cut-off-commit-crosses-reset

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A commit waited in a cut-off node across a reset, and became the next agent's own write. That agent overwrote it unseen, 6 times of 6.

**Cause.** Its arrival was in doubt, but the reads at both ends of the span looked alike, so it was dated at the end.

**Fix.** A decision carries the start of its span. The script now shows 0 of 6.

**Cost.** Such a commit may be rejected as `unread_target`.

**Test.** `TestCommitAtACutOffNodeBelongsWhereItArrived` in `internal/node`.
