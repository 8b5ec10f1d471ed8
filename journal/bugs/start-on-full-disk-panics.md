# start-on-full-disk-panics

Status: fixed.

**Found by** filling one node's disk under load, and starting the node again before freeing any.

**How it showed.** One such start in about ten exited with 2 and `pebble: evicting in-use file`, with no word of the disk. Nothing was lost.

**Cause.** Pebble's `Open` can begin a compaction before it writes its options. If that write fails, it closes its caches, and the compaction then uses them.

**Fix.** A full disk stops the node before `Open` hears of it, as a failed sync of a directory does. Allowing no compactions until it has returned would cover other errors too,
but Pebble reads that limit again only after a flush, which it may be withholding for want of a compaction.

**Test.** `TestAFullDiskStopsTheNodeBeforePebbleGivesUpOpening`.
