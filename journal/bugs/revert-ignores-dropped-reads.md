# revert-ignores-dropped-reads

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A session copied a shard, which another then deleted. The commit's read set had been dropped from the record, or cut off at 512 KiB. `revert --session` deleted the only copy.

**Cause.** Reads that the record lacked counted as no reads.

**Fix.** They count as a source that [cannot be compared](revert-erases-copy-of-rewritten-source.md). The preview says so.
Comparing with every shard that has changed since was weighed. On a busy cluster that downloads all of them twice.

**Cost.** From such a commit on, the shards in which the session has put text must be reverted one at a time.

**Test.** `TestARevertKeepsWhatMayRestOnReadsThatAreNotOnRecord` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
