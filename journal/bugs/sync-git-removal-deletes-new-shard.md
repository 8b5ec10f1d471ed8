# sync-git-removal-deletes-new-shard

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** `git add -A; git restore --staged --worktree .` deleted an agent's new shard. So did a sparse checkout, for an ignored name.

**Cause.** The file was in no commit, so its removal passed for `rm`.

**Fix.** It is a conflict if the index has been written since, and git has stored the file's text. The ignored name is [guarded as such](sync-planted-env-is-uploaded.md). The third command of this find [stays open](git-clean-deletes-new-shard.md).

**Test.** `TestUnstagingDeletesNothing`, in `internal/cli/mirror`.
