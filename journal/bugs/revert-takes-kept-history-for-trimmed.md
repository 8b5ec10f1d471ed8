# revert-takes-kept-history-for-trimmed

Status: fixed.

**Found by** the independent test of the fix to [revert-erases-cut-text-after-trim](revert-erases-cut-text-after-trim.md), by a model. That fix caused it, and no release has it.

**How it showed.** A session wrote its status 10,010 times, and then spoiled a document. `revert --session` undid nothing, exited with 0, and said that a version of the status was no longer kept. All were kept.
It did the same if the status had three versions, of which the first was older than the record of commits.

**Cause.** A history lists at most 10,000 versions, and the command took the last for the oldest that is kept. A history also does not say whether its oldest version is the shard's first, unless there has been only one.
A shard that was held for its source never changed the exit status.

**Earlier fix, since removed.** The record names the versions that the session replaced. The command fetches those that the history does not list, and compares them like the others. So it still finds a cut in any of them.
Where the record does not reach, the preview says that a cut is not known, and names the version to go back to. The command exits with 1 if it leaves a shard for a source that it could not compare.
On separate processes the document now goes back after 10,010 writes, and is left if its text was in the status's fourth version.

**Its cost.** Each such version is fetched for the preview, and again before the writes. Scripts get 1 where they got 0 for those shards.

**What that left open.** The text is still left if the session had read a shard that has several versions, of which the oldest is its own and older than the record.
So it is if the session replaced versions that the history does not list, and the write before its first on record is older than the record.
No node can say whether an earlier version was trimmed. That needs each version to name the one before, which changes what nodes store. To assume that none was would erase the only copy of a cut again.

**Fix.** What a revert replaces goes to [the trash](../trash.md) in the same commit, and stays until an operator purges it. The command no longer compares texts. So it holds no shard for a version that it cannot see.

**Tests.** `TestWhatARevertReplacesOutlastsTheHistory` and `TestARevertLosesNoText` in `cmd/readgate`.
