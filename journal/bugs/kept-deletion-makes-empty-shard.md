# kept-deletion-makes-empty-shard

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** Moving the copy of a deleted shard over the file, as the manual says, made an empty shard.

**Cause.** The copy of a deletion is an empty file, which then passed for a new one.

**Fix.** A deletion's conflict that is settled with an empty file deletes the file.

**Siblings.** None found.

**Test.** `TestKeepingADeletionDeletesTheFile`, in `internal/cli/mirror`.
