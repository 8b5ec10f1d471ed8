# edit-after-stash-erases

Status: fixed.

**Found by** the independent test of earlier kinds of bug, by a model.

**How it showed.** An edit after `git stash`, with no pass between the two, erased an agent's line and brought back a deleted one.

**Cause.** Older content was known only by its hash, which one edit changes.

**Fix.** If git has run, and the file is not the very one that held the base, sync asks whether it could have been made from any text of git's that lacks some of the base. See [Asking git](../sync-origins.md).

**Siblings.** `git restore`, with or without `--source`, `git reset --hard` and `git checkout COMMIT -- FILE`, each also with a commit after the edit. A restore of a staged text, which the next `git add` hides.

**Test.** `TestAnEditOfWhatGitHasPutBackIsAConflict`, `TestAnEditOfAStagedTextIsAConflict` and `TestGitIsFollowed`, in `internal/cli/mirror`.
