# sync-misses-checkout-b

Status: fixed.

**Found by** the independent test of what the product assumes of other programs, by a model.

**How it showed.** `git checkout -B main OTHER` was sent over an agent's work.

**Cause.** Only moves whose message began with `checkout:` or `reset:` were heeded.

**Fix.** The guess is turned round: every move may have written files, unless its message says that it was a commit.

**Siblings.** `GIT_REFLOG_ACTION`, and a repository that keeps no log, where any change of `HEAD` counts as such a move.

**Test.** `TestEveryChangeOfBranchIsSeen`, in `internal/cli/mirror`.
