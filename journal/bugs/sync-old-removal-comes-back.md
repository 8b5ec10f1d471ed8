# sync-old-removal-comes-back

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** A pull brought back a task that an agent had removed 300 versions earlier.

**Cause.** A merge below the pulled tip was missed, so the fork seemed recent, and a short history seemed to be enough.

**Fix.** The fork is taken over every commit at which the pulled ones branch off. A line that returns from an older commit needs the shard's whole history, since a rebase hides the true fork.

**Test.** `TestAPullBringsBackNoLineThatWentLongAgo`, in `internal/cli/mirror`.
