# import-after-branch-switch

Status: fixed.

**Found by** a model that kept a git repository in step with a cluster, with `.readgate-versions` ignored by git.

**How it showed.** An agent's work was exported and committed on a branch. Back on the main branch, an import wrote the older text over it, and exited with 0.
An import also said nothing of shards whose files had been deleted or renamed, so plans went on resting on them.

**Cause.** Git put the files back, and not the record. So the record said that the old file had been made from the agent's version.

**Fix.** The node leaves a shard if the file equals a kept version from before the last change that was no import's. Going back over the directory's own imports still works.
The command also names each recorded shard whose file has gone.

**What remains.** A file that was edited on the old branch equals no version, and nothing in it says what it was made from. The same holds once the version has been trimmed.
Committing the record with the files closes both, and the manual now says so. Asking git whether it tracks the record would help only git's users, and would refuse a fresh export that has yet to be added. [Import now asks git](import-on-old-branch-erases.md), which closes both in a work tree.

**Test.** `TestAnImportUndoesOnlyItsOwnChanges` and `TestAnImportNamesTheShardsWhoseFilesHaveGone` in `cmd/readgate`.
