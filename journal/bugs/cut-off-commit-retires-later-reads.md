# cut-off-commit-retires-later-reads

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** In scope `commit`, a commit that waited in a cut-off node retired a read that was made 0.4 s after it arrived, 6 times of 6.

**Cause.** As for [cut-off-commit-crosses-reset](cut-off-commit-crosses-reset.md), it was dated at the end of its span.

**Fix.** A decision carries the start of its span, and retires or decides no later read. The script now shows 0 of 6.

**Cost.** None.

**Test.** `TestCommitAtACutOffNodeBelongsWhereItArrived` in `internal/node`.
