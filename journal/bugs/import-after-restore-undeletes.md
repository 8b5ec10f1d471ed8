# import-after-restore-undeletes

Status: fixed.

**Found by** the independent test of the commands, by a model.

**How it showed.** After a backup and a restore, a plain `import` created a shard again that an agent had deleted, and did not name it.

**Cause.** A backup held no deletions, so to the import the shard had never existed.

**Fix.** A backup has the name of each deleted shard, and the restore deletes it. The import then finds a last change that is not its own, and leaves the shard.

**Not done.** Having `import` create nothing in a restored cluster without a flag would have refused every new file for ever.

**Cost.** Backups are in version 3 of the archive's format, which earlier builds do not read, and grow by the names of all shards that were ever deleted.
A backup that an earlier build made has no deletions, and nothing can tell them from it.

**Test.** `TestAnImportAfterARestoreLeavesWhatWasDeleted` in `internal/cli/transfer`.
