# sync-restore-source-deletes

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** `git restore --source HEAD~ .` deleted an agent's committed shard: with `--staged`, after a save beside it, or in a large repository. The random test had been taught to excuse all of that.

**Cause.** The guard rested on the folder's time lying just before git's last, and on the index.

**Fix.** If git may have been running when a file went, and an older commit lacks the file, its deletion is a conflict until it is committed. That holds for `git rm` too, which leaves the same. The random test now counts such a deletion as meant only once it is committed.

**Test.** `TestOnlyAPersonDeletesACommittedShard`, in `internal/cli/mirror`.
