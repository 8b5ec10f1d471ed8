# revert-erases-numbered-item

Status: fixed.

**Found by** the independent test of the fixes to rebuilds and reverts, by a model.

**How it showed.** A session copied `5. Pay Ann`. Another cut that from the list, and renumbered the rest. `revert --session` deleted the only copy.

**Cause.** [The fix for short lines](revert-erases-short-copied-line.md) took any line's first word for a label, so `5. Call Bob` was a new value.

**Fix.** Only what stands before `:` or `=` is a label.

**Cost.** None.

**Test.** `TestARevertKeepsACopiedItemOfARenumberedList` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
