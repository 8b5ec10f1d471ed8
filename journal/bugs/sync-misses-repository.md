# sync-misses-repository

Status: fixed.

**Found by** the independent test of what the product assumes of other programs, by a model.

**How it showed.** A change of branch was sent if the directory was a link, or had the repository beneath it.

**Cause.** Sync looked for one repository, upward, by the text of the path.

**Fix.** Links are resolved first. Each file belongs to the nearest work tree above it, and each work tree has its own mark.

**Siblings.** Submodules and further work trees, which have a `.git` too.

**Test.** `TestEveryChangeOfBranchIsSeen`, in `internal/cli/mirror`.
