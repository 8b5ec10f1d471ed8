# revert-erases-copy-moved-on

Status: fixed.

**Found by** the property test of reverts, written by a model. Four of 1,200 random histories lost a line, by this bug or by [one that is open](revert-erases-short-copied-line.md).

**How it showed.** The session copied a shard, and another agent deleted the source. After a reset the session moved its copy to a third shard. The revert erased that, which was the only copy.

**Cause.** Sources were looked for only among the reads of the commits that had written the shards with unexplained text. The commit that read the source had written another shard.

**Fix.** If any text is unexplained, the reads of all the session's commits since `--since` are looked at.

**Cost.** A call for each further commit, and for each shard that it had read.

**Test.** `TestARevertKeepsACopyThatWasMovedOnAfterAReset` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
