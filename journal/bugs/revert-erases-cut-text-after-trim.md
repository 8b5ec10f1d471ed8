# revert-erases-cut-text-after-trim

Status: fixed.

**Found by** the second independent test of the fixes to S3 tools, access and reverts, by a model.

**How it showed.** A session cut a line before `--since`, and pasted it in another shard after. Once the version that had the line was trimmed, `revert --session` deleted the only copy. `d6ae0848` does so too.

**Cause.** What the session replaced before `--since` is found in the source's history, which no longer has it.

**Earlier fix, since removed.** The command also looks in the whole record of commits for the session's writes to the shards that its reverted commits had read. If one replaced a version that is no longer kept, that shard is a source which cannot be compared.
So is one whose oldest kept version is the session's, is from before the record, and may have had another before it. Shards with text that may have come from there are left, and the preview says why.
On separate processes the copy was deleted without the fix, and left with it.

**Its cost.** A session that has outlived the history with no reset has mostly replaced such a version. Its reverts then leave every shard to which it has added text of unknown origin, and the operator takes those back with `readgate revert SHARD`. The command searches the whole record once.
The fix also held shards when nothing had been trimmed: see [revert-takes-kept-history-for-trimmed](revert-takes-kept-history-for-trimmed.md).

**What that left open.** The source is not looked at if its read had ended before the first reverted commit, as by a reset. Nor is a cut found that is older than the record too, if the oldest kept version is another's.
To hold for those would leave the shards of nearly every session with an old name, or that has read a shard with a trimmed history.

**Fix.** What a revert replaces goes to [the trash](../trash.md) in the same commit, and stays until an operator purges it. The command no longer compares texts.

**Tests.** `TestWhatARevertReplacesOutlastsTheHistory` and `TestARevertLosesNoText` in `cmd/readgate`.
