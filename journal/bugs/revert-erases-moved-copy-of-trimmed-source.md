# revert-erases-moved-copy-of-trimmed-source

Status: fixed.

**Found by** the independent test of the fixes to replays, copies and streams, by a model.

**How it showed.** A session copied a shard, wrote another, and was reset. Others deleted the source, and the copied version was trimmed. The session moved its copy, and `revert --session` deleted that, the only one.

**Cause.** A source whose text is gone held only the shards that were written while its read counted. So the fix of [revert-erases-copy-moved-on](revert-erases-copy-moved-on.md) missed it.

**Fix.** Such a source holds all that the session has created since it first read it. Nothing now tracks where a read ended.

**Cost.** A revert leaves more shards for the operator to judge, if a deleted shard that the session had read has been trimmed.

**Test.** `TestARevertKeepsAMovedCopyOfATrimmedSource` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
