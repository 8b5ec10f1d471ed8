# replay-names-no-version

Status: narrowed. It is open for a shard that is absent at the replay.

**Found by** the independent check of a record under faults, by a model.

**How it showed.** A keyed PUT got `unread_target`, and was replayed once the shard's version had left the history. The shard was then deleted. The next commit was rightly rejected, but its `read` and its `diff` named a version that the shard never had. No released build had this.

**Cause.** A replay is a read of the version that the shard had at the outcome's position. The outcome does not hold that version. If no replica had it either, the position stood for it.

**Fix.** If the shard exists at the replay, the read is of its present version. The answer is as true of that, and goes stale in the same cases.

**What is left.** If the shard is absent by then, the position still stands for the version. That also happens if the commit was [delayed too long](unread-target-for-absent-shard.md), and its shard has since been created for the first time, and deleted. That replay also advises a read of it.
The deletion's version cannot be used, since a read of it would not be stale, and an agent that was told of the shard could commit. To record no read would do the same.
A full fix stores each version in the outcome, which changes the format.

**Cost.** Such a replay takes one more round at the sequencer. At first it took [one for each shard](replay-of-many-shards-times-out.md).

**Tests.** `TestAReplayedRefusalWhoseVersionIsGoneTellsOfThePresentOne` in `internal/node` failed before, and the finder's script now passes. `TestAReplayedRefusalNamesAVersionThoughItsShardHasGoneToo` marks what is open.
