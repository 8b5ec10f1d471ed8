# sync-sends-ignored-files

Status: fixed.

**Found by** the independent review of the manual and the journal, by a model.

**How it showed.** With the defaults, sync uploaded `.env` and build output. The manual only warned.

**Cause.** It did not ask git what it ignores.

**Fix.** `git check-ignore` is asked about each file that has no base. If git ignores the directory as a whole, only the rules within it count.

**Siblings.** An agent could have had a file sent by making and deleting its shard, or by changing `.gitignore`. A change to a branch without that file would have sent them all, so ignored files are remembered, and then wait for `git add`.

**Test.** `TestWhatGitIgnoresIsNotSent` and `TestADirectoryThatGitIgnoresAsAWholeIsSynced`, in `internal/cli/mirror`.
