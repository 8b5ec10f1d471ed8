# killed-migration-begins-again

Status: fixed.

**Found by** the independent test of the stores and upgrades, by a model.

**How it showed.** A directory of format 6 had 12 million tombstones, and half their size free. Its first start was killed. The next wrote all partitions again beside the abandoned files, and filled the disk.

**Cause.** Only a partition with a million tombstones was followed by a flush, so a smaller move saved nothing until its end. Files that no record names are released by a flush, and were deleted only once the node ran.

**Fix.** A partition with 16,384 is followed by a flush. The abandoned files are deleted before the first tombstone moves.
The manual asked for a third as much disk again, though the files take about 40%. It now asks for half. SIGTERM still waits for the move's end, but a kill loses only the partitions under way.

**Cost.** Up to one flush for each partition, once.

**Test.** `TestAKilledMoveOfTombstonesGoesOnFromWhereItWas` in `internal/replica`.
