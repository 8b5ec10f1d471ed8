# revert-holds-shard-for-itself

Status: fixed.

**Found by** the independent test of the fixes to backups and to undo, by a model.

**How it showed.** A session wrote an earlier text of a shard over a newer one. The revert left it, as "moved from" itself.

**Cause.** The fix of [revert-skips-source-it-also-wrote](revert-skips-source-it-also-wrote.md) made a shard's earlier versions a source, also for that shard.

**Fix.** A shard is not linked to itself.

**Cost.** None.

**Test.** `TestAShardIsNoSourceOfItsOwnText` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
