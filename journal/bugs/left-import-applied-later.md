# left-import-applied-later

Status: open.

**Found by** looking for siblings of [refused-command-applied-later](refused-command-applied-later.md), by a model.

**How it showed.** Only in its test. `import` left a shard that an agent had changed since the export. The agent then gave the shard its exported content again, and a proxy's late copy of the request wrote the file over it.
What is replaced is the text from which the file was made, so no unseen work is lost. But the command had said that it left the shard.

**Cause.** A batch that writes nothing makes no commit, so nothing is stored under its key. Each copy compares contents anew.

**Weighed, and not built.** The other commands now name a version. An import names only the checksum of each file's base, and its node chooses the versions.
Either each batch must name a position, or a batch that writes nothing must be stored under its key. No fix has been tried.

**Test.** `TestALateCopyOfAnImportWritesNoShardThatItLeft` in `cmd/readgate` is marked.
