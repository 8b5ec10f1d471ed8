# sync-submodule-deinit-deletes

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** `git submodule deinit` deleted all of the submodule's shards.

**Cause.** With its `.git` gone, the files belonged to the outer work tree, which had done nothing to them.

**Fix.** A file that has gone together with its repository is a conflict, while the outer one still has that as a submodule.

**Test.** `TestFilesThatGoWithTheirRepositoryDeleteNothing`, in `internal/cli/mirror`.
