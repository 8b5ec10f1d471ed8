# revert-since-splits-a-move

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** `--since` fell between a move's delete and its write. The revert deleted the copy, and the source stayed deleted.

**Cause.** The source was outside the range, and the session's read of it was of its own deletion, which had not changed.

**Fix.** If a version that was read is the session's own, the one before it may be a source too.

**Cost.** In scope `commit` the session keeps no read of its own write, so such a move is still missed there.

**Test.** `TestARevertThatBeginsWithinAMoveKeepsItsText` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
