# sync-pull-of-taken-task-conflicts

Status: fixed.

**Found by** the second independent test of the fixes to sync, by a model.

**How it showed.** To pull a task that an agent had already taken off the list was a conflict. [An earlier fix](sync-drops-pulled-change.md) had brought this.

**Cause.** The shard had the fork's text again, so no step seemed to lie after it.

**Fix.** The fork is the newest such version from before the pulled commit was written. Within one second, or a clock's error, a change that is made anew passes for the old one, and stays only in git.

**Test.** `TestAPullOfATaskThatHasBeenTakenIsNoConflict`, in `internal/cli/mirror`.
