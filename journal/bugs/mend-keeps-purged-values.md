# mend-keeps-purged-values

Status: fixed.

**Found by** a review of the code, by a model. It was not shown on real nodes.

**How it could show.** A node that mends another's tombstones held a snapshot of its database. A compaction under a snapshot writes a replaced value beside its successor. Once both are in the last level, the wipe's own compaction has nothing to merge them with, and takes the file for clean.

**Fix.** The mend uses one iterator for its two ranges. That holds on to old files, for which the wipe waits, and changes no new one. The linter now forbids snapshots.

**What lost.** Having the wipe wait until no snapshot is open would miss a compaction that had already run under one.

**Test.** `TestAMendHoldsNoSnapshotOfTheDatabase` in `internal/replica`.
