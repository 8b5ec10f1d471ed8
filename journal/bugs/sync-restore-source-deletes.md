# sync-restore-source-deletes

Status: open.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** `git restore --source HEAD~ .` deleted an agent's committed shard: with `--staged`, after a save beside it, or in a large repository. The random test had been taught to excuse all of that.

**Cause.** The guard rested on the folder's time lying just before git's last, and on the index.

**Tried.** A deletion was a conflict until it was committed, if git may have been running and an older commit lacks the file. That closed all three. But `--staged --worktree` leaves just what `git rm` does, and a later save hides when the file went. So `git rm`, `git mv` and `rm` near any git command became conflicts: of 45 everyday scenarios, 14 still went as intended with `--once`. It was taken back.

**What holds now.** It is a conflict if the index still has the file, and git ended within 0.4 s of the folder's last change, or after a running sync heard the file go. The other forms delete the shard, to the cluster's trash.

**A sibling.** With no pass between, and no watcher, `git restore` and an edit of the only line that an agent has reworded replace that wording. That leaves the same bytes as an edit of the agent's line in an editor that renames.

**Test.** `TestOnlyAPersonDeletesACommittedShard` in `internal/cli/mirror`, whose last step is expected to fail. The random test has no excuse for this, and does not draw a `git restore --source` that would remove a file.
