# stash-after-import-erases

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** After an import and a first sync, `git stash` sent the imported text over an agent's work.

**Cause.** The import's base was used, but not recorded among the file's earlier texts.

**Fix.** Whatever sync replaces is recorded as earlier. Git's own texts are also asked for, so the guard no longer rests on that record. See [Asking git](../sync-origins.md).

**Siblings.** The same after a first sync's conflict, and after a restore.

**Test.** `TestAStashAfterAnImportErasesNothing`, in `internal/cli/mirror`.
