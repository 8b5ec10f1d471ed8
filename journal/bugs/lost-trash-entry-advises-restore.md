# lost-trash-entry-advises-restore

Status: fixed.

**Found by** an independent test of [the trash](../trash.md) on three real nodes, by a model. No release had it.

**How it showed.** Every copy of one entry was damaged. As for any current content, the nodes stayed unready and backups failed. The log named an internal shard, which no command takes, and advised restoring a backup. That would have given up every later commit, where a purge of the entry mends the cluster.

**Cause.** The advice took every system shard with a body for the table of tokens.

**Fix.** The log names the entry's own shard and version, and says to purge it.

**Test.** `TestTheLogSaysToPurgeAnEntryThatEveryNodeHasLost` in `internal/node` failed before.
