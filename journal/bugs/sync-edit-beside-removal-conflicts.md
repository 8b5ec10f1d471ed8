# sync-edit-beside-removal-conflicts

Status: fixed.

**Found by** the second independent test of the fixes to sync, by a model.

**How it showed.** With `--once`, a new task where an agent had removed one was a conflict. [An earlier fix](sync-edit-after-restore-reopens.md) had brought this.

**Cause.** Any line in the place of one of git's was doubted.

**Fix.** It must have half of that line's words. One with fewer brings little back.

**Test.** `TestEverydayEditsAreSentAfterACommit`, in `internal/cli/mirror`.
