# added-node-frees-no-disk

Status: fixed.

**Found by** the independent test of the operator's tools and stores, by a model.

**How it showed.** Three disks were nearly full. A fourth node took a quarter of their partitions, or a quarter of the shards was deleted, and writes still got 503.

**Cause.** The store of blobs let garbage grow to half of its live bytes however full the disk was, and kept three emptied files as spares.

**Fix.** While less than twice the reserve is free, it removes its spares and compacts every segment of which over a sixteenth is garbage, the sparsest first. It begins such a segment only if twice its live bytes are free.
A sixteenth is twice the padding that compaction itself can add, so the work ends.

**Cost.** On such a disk up to 15 bytes are copied for each that is freed, where it was 2. Other disks are as before.

**Test.** `TestATightDiskGetsBackWhatWasDeleted` in `internal/storage/blob`.
