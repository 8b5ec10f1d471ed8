# sync-misses-reftable-switch

Status: fixed.

**Found by** the independent test of what the product assumes of other programs, by a model.

**How it showed.** In a repository with reftables, a change of branch was sent over an agent's work.

**Cause.** Sync read `HEAD` and its log as files, which such a repository does not have.

**Fix.** It asks git for both. The times of git's folders only say when to ask again.

**Siblings.** `CHERRY_PICK_HEAD` and `REVERT_HEAD` are asked for too.

**Test.** `TestEveryChangeOfBranchIsSeen`, whose case of reftables needs git 2.45, in `internal/cli/mirror`.
