# sync-star-rule-sends-nothing

Status: fixed.

**Found by** the second independent test of the fixes to sync, by a model.

**How it showed.** With `shared/*` in `.gitignore`, a sync of `shared` sent no new file, and said nothing. With `shared/` it sends them.

**Cause.** That rule ignores each file, and not the folder.

**Fix.** It counts as ignoring the folder if git tracks nothing there but hidden files. Otherwise it may begin a list of exceptions, such as `!shared/*.md`, and to pass over it would upload secrets. A first pass also says that it leaves ignored files out.

**Test.** `TestADirectoryThatGitIgnoresAsAWholeIsSynced`, in `internal/cli/mirror`.
