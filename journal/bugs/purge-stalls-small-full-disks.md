# purge-stalls-small-full-disks

Status: fixed.

**Found by** [the independent test of full disks](../full-disks-retested.md), by a model.

**How it showed.** Another program had filled three disks of 1 GiB. An operator purged two shards in five. Within 10 s all three nodes had spent their reserves, and they waited until room was freed from outside.

**Cause.** A segment of blobs that was due for its garbage was compacted with no look at the room. Its copies are needed writes of up to 21 MiB, and the reserve was 12.8 MiB. The two other reasons for a compaction did look.

**Fix.** On a tight disk such a compaction begins only if the free bytes and what is left of the reserve hold the copies, and a quarter more.
The free bytes alone would not do: a purge on a larger disk that is full frees its room by compacting into the reserve.

**Result.** With the same script, no node waited, and each kept at least 9 of its 16 pieces. On disks of 8 GiB the purge still freed about 58 MiB. Each was one run.

**Cost.** On a small disk that is full, a purge frees nothing until some segment has little enough left, or room is made. The nodes go on, so the operator can purge more. Pieces of the reserve count as whole even where the file system could not allocate them, so there the node may still wait.

**Test.** `TestAFullDiskBeginsOnlyTheCompactionsThatFit` in `internal/storage/blob`.
