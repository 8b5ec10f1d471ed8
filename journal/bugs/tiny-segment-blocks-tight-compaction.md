# tiny-segment-blocks-tight-compaction

Status: fixed.

**Found by** the independent test of the fixes to stores and vouches, by a model.

**How it showed.** One shard of 2 KB had been written between two restarts. The disks filled later, a quarter of the shards was deleted, and writes still got 503, as in [added-node-frees-no-disk](added-node-frees-no-disk.md).

**Cause.** The store picked the sparsest segment, and only then asked whether compacting it would gain. A tiny segment is the sparsest for its padding alone, so it hid all others. So did one whose copies had no room.

**Fix.** It picks the sparsest of the segments that are worth compacting.

**Cost.** None.

**Test.** `TestATinySegmentDoesNotStopTheCompactionOfATightDisk` in `internal/storage/blob`.
