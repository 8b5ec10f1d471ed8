# reset-to-origin-erases

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** `git reset --hard origin/main` put an earlier version of a shard in the file, which this directory had never held. Sync sent it, and an agent's later line was gone for everybody.

**Cause.** Sync asked only which committed work a reset had left behind. An agent's change is uncommitted.

**Fix.** After any move of `HEAD` that is no commit, a file that git has replaced must still have all that the base had beyond the commits' fork. Otherwise it is a conflict. See [Asking git](../sync-origins.md).

**Siblings.** `git checkout . && git pull`, and a reset to a branch that is ahead.

**Test.** `TestAResetToOriginErasesNothing`, in `internal/cli/mirror`.
