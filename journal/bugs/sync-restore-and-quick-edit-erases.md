# sync-restore-and-quick-edit-erases

Status: fixed.

**Found by** the second independent test of the fixes to sync, by a model.

**How it showed.** With a running sync, `git restore --source HEAD . && sed -i` erased an agent's line.

**Cause.** A running sync was assumed to make a pass between a git command and an edit.

**Fix.** That excuse ends once the watcher has heard the file unlinked. A second one, for a file that was born after git's last command, is gone too: 1 of 400 random histories got past it.

**Test.** `TestAnEditRightAfterARestoreIsAConflict`, in `internal/cli/mirror`.
