# sync-power-cut-empties-shard

Status: fixed.

**Found by** the independent test of what the product assumes of other programs, by a model.

**How it showed.** A file that had been sent came back empty after a loss of power, and sync emptied its shard.

**Cause.** The record of the base was durable, and the file was not.

**Fix.** A file and the folders above it are synced before its content becomes the base. A first upload of 10,000 fresh files took 3.5 to 5.0 s, where it had taken 1.2 to 3.2.

**Siblings.** A file that merely equals its shard, and a new name that was not durable.

**Test.** `TestAFileIsOnTheDiskBeforeItIsTheBase`, in `internal/cli/mirror`.
