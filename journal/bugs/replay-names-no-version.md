# replay-names-no-version

Status: fixed.

**Found by** the independent check of a record under faults, by a model. It was all 37 of the flags in a later check of 931,107 requests.

**How it showed.** A keyed PUT got `unread_target`, and was replayed once the shard's version had left the history. The shard was then deleted. The next commit was rightly rejected, but its `read` and its `diff` named a version that the shard never had.

**Cause.** A replay is a read of the version that the shard had at the outcome's position. The outcome did not hold that version. If no replica had it either, the position stood for it.

**First fix.** If the shard existed at the replay, the read was of its present version. That left a shard which was absent by then. Its deletion's version cannot be used, since a read of that would not be stale.

**Fix.** From version 9 on, the outcome holds each shard's version, or 0 if the shard did not exist. The first answer and every replay record just those, so a replay looks nothing up. An outcome of version 8 is still treated the first way, until its key expires.

**A slip in the fix.** The leader can turn an `unread_target` into a `stale_read` by itself. It dropped the shards and kept their versions, and the replay panicked. Three seeds of the simulation found that within minutes.

**Cost.** Up to 8 bytes for each shard in an `unread_target`.

**Tests.** `TestAReplayedRefusalNamesAVersionThoughItsShardHasGoneToo` in `internal/node` failed before. The simulation has a plant of this name.
