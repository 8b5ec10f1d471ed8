# sync-writes-global-hooks

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** In a directory that is in no work tree, an agent changed a file that the person's global configuration includes, and so ran a command.

**Cause.** Git was asked for its configuration only in a work tree.

**Fix.** It is asked outside one too. A global `core.hooksPath` and `init.templateDir` are guarded everywhere.

**Test.** `TestGitsGlobalFilesAreNotWritten`, in `internal/cli/mirror`.
