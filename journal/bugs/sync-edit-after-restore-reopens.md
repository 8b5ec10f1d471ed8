# sync-edit-after-restore-reopens

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** An agent removed a task. `git restore` and an edit of that very line brought it back.

**Cause.** The file shared no exact change with git's text.

**Fix.** A line that is added where git's text has lines that the base lacks is doubted too.

**Test.** `TestAnEditOfARestoredLineIsAConflict`, in `internal/cli/mirror`.
