# sync-partial-commit-then-gc-erases

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** With no pass between, a person committed only their own hunks, ran `git restore` and `git gc`, and made one more edit. An agent's line was erased.

**Cause.** A packed blob has no birth time. The fix of [sync-partial-add-then-restore-erases](sync-partial-add-then-restore-erases.md) then doubted only a file that did nothing but go back.

**Fix.** A packed text is taken to be older than the file.

**Cost.** To remove or reword an agent's uncommitted line in an editor that renames, commit, and run `git gc`, all with no pass between, can be a conflict.

**Test.** `TestARestoreOfAPartlyCommittedFileIsAConflictOncePacked`, in `internal/cli/mirror`.
