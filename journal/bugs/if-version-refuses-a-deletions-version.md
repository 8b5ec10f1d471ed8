# if-version-refuses-a-deletions-version

Status: fixed.

**Found by** the independent test of the commands, by a model.

**How it showed.** `revert --if-version V` and `put --if-version V` failed when the shard was at version V, if V was a deletion.

**Cause.** The flag became an `If-Match`, which only a shard that exists can meet.

**Fix.** An operator's condition compares the version alone. 0 still stands for any absence, and `rm` still needs a shard.

**Siblings.** `revert` and `import` guard against a write that lands meanwhile. On a deleted shard that guard held for any later deletion too, and now holds only for the one that was seen.

**Tests.** `TestIfVersionTellsOneDeletionFromAnother` in `cmd/readgate`.
