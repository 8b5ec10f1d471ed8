# first-sync-reopens-a-task

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** The first sync of an imported directory, or of a fresh clone, made every deleted shard again. A task was taken twice.

**Cause.** An import's base was used only if the shard existed, and a deleted shard passed for one that had never been.

**Fix.** The recorded base counts for a deleted shard too, so the file is deleted. With no base, a deletion that the directory has not seen is a conflict.

**Siblings.** A restored cluster gives a version to shards that it never had, so a fetch now says which those are. A purged shard is a deletion like any other.

**Test.** `TestAFirstSyncBringsNothingBack`, in `internal/cli/mirror`.
