# revert-erases-copy-of-rewritten-source

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A session copied a shard. Others overwrote that, and the copied version was trimmed. `revert --session` deleted the only copy.

**Cause.** A source that could not be compared held shards only if it was now deleted, and only those that the session had created.

**Fix.** It holds every shard, new or not, with text that no other source explains.

**Cost.** A revert that reaches back further than the history leaves more shards to the operator. A later `--since` avoids that.

**Test.** `TestARevertKeepsCopiesOfATrimmedSourceThatWasRewritten` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
