# left-import-applied-later

Status: fixed.

**Found by** looking for siblings of [refused-command-applied-later](refused-command-applied-later.md), by a model.

**How it showed.** Only in its test. `import` left a shard that an agent had changed since the export. The agent then gave the shard its exported content again, and a proxy's late copy of the request wrote the file over it.
What is replaced is the text from which the file was made, so no unseen work is lost. But the command had said that it left the shard.

**Cause.** A batch that writes nothing makes no commit, so nothing is stored under its key. Each copy compares contents anew.

**Fix.** Every keyed batch makes a commit. One with nothing to write writes an empty shard of the system's, which agents and the feed never see, and which version 8 can store.
A copy that finds its key spent also reports the shards that still differ as left. It used to report them as imported, and the command then recorded versions that had never been written.

**The option that lost.** A batch could name a position, and leave every shard that has changed since. That closes the sibling too, in which a `--force` import finds nothing to write and its late copy replaces an agent's work.
But `--force` would then have to repeat until a busy shard stood still for a round trip. It was not built.

**Cost.** One small commit for each 500 unchanged files.

**Test.** `TestALateCopyOfAnImportWritesNoShardThatItLeft` and `TestALateCopyOfAForcedImportThatWroteNothingWritesNothing` in `cmd/readgate`.
