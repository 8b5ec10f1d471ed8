# old-part-read-holds-whole-revert

Status: fixed.

**Found by** the independent test of the fixes to rebuilds and reverts, by a model.

**How it showed.** A session had long ago read a section that never changed. `revert --session` left all that it had written since.

**Cause.** A part's read keeps its first version, which had been trimmed. So its shard was a source that [cannot be compared](revert-erases-copy-of-rewritten-source.md).

**Fix.** The version that the commit met takes the trimmed one's place, since it had the same part. In observe mode it may not have had it.

**Cost.** None.

**Test.** `TestAnOldReadOfAnUnchangedPartHoldsNothing` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
