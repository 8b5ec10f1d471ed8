# revert-to-old-deletion-writes-empty

Status: fixed.

**Found by** the independent test of the commands, by a model.

**How it showed.** `revert` to a deletion that was over 10,000 versions back wrote an empty shard.

**Cause.** `history` lists 10,000 versions at most. One that it did not list was taken for a write, and the absent document's content was written.

**Fix.** The kind of write comes from the version that is read.

**Siblings.** `get` and `diff` fail for such a version, and say that it was a deletion. The dashboard's diff refuses a version that is not listed.

**Tests.** `TestRevertToADeletionThatHistoryNoLongerLists` in `cmd/readgate`.
