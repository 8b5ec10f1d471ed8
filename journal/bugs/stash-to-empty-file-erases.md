# stash-to-empty-file-erases

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** `git stash` emptied a log that had been committed empty.

**Cause.** Empty content was never recorded as earlier, since every file is empty for a moment while it is saved.

**Fix.** It is recorded like any other. The moment of a save is [told apart by other means](slow-save-leaves-shard-empty.md).

**Siblings.** `git stash -u` deleted agents' new shards, as the manual admitted. That is a conflict now. `git clean` leaves no trace, and cannot be told from `rm`.

**Test.** `TestAStashEmptiesAndDeletesNothing`, in `internal/cli/mirror`.
