# sync-move-and-commit-conflicts

Status: fixed.

**Found by** the second independent test of the fixes to sync, by a model.

**How it showed.** `mv` and a commit was a conflict. So was `rm` some time after `git status`, and a conflict over `git rm -f` outlasted its commit. [Earlier](sync-restore-source-deletes.md) [fixes](sync-git-removal-deletes-new-shard.md) had brought these.

**Cause.** Git had the text under its new name. Without a watcher the time of a removal was unknown. An open conflict counted as a write of git's.

**Fix.** A text that the index has under any name is no sign, and none is looked for after a commit. The wider guard against `git restore --source` was [taken back](sync-restore-source-deletes.md).

**Test.** `TestMovesAndRemovalsAreSent`, in `internal/cli/mirror`.
