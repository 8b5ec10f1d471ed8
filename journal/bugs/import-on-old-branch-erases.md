# import-on-old-branch-erases

Status: fixed.

**Found by** the independent review of the manual and the journal, by a model.

**How it showed.** An import overwrote an agent's work if the file had been edited on an old branch, and git ignored the record of versions.

**Cause.** [The earlier fix](import-after-branch-switch.md) knew an old file only if it equalled a kept version.

**Fix.** Import asks git what sync asks, from the time at which the record was written. It drops a doubted file's base from the record, so a second import does not pass either. A shard that only imports have written may still go back.

**Siblings.** A record that is committed moves with the files, so it is trusted as before. That keeps shallow clones working.

**Test.** `TestAnImportLeavesAShardWhoseFileWasEditedOnAnOldBranch` in `cmd/readgate`.
