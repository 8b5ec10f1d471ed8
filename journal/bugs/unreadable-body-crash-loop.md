# unreadable-body-crash-loop

Status: fixed.

**Found by** the independent test of disks, by a model.

**How it showed.** Reads of one segment of bodies failed with EIO, as on a bad sector. Peers served those shards, and the node fetched nothing and stayed ready. When the segment came to be compacted the node exited, and again 6 s after every start.

**Cause.** Only a wrong checksum counted as damage. Any other error of a read went to the reader, and the compactor took it for a failure of the disk.

**Fix.** A blob that cannot be read is marked, reported and fetched again. Its segment is compacted only when no marked blob is left, and its file is not used again.

**The option that lost.** The report suggested dropping such a blob like a damaged one. But EIO can pass, as when a network disk is away for a moment, and the scrub would then drop one blob after another.
With one replica, or one such disk under all three, the compactor would destroy the last copies. So a marked blob keeps its place, and counts again once a read of it succeeds.

**Siblings.** A start failed for ever on an index that could not be read; that is now rebuilt. A segment that a start must scan, the database and the log were left to [bad-sector-crash-loop](bad-sector-crash-loop.md).

**Cost.** A segment with a blob that no peer can replace stays on disk whole.

**Test.** `TestABodyThatTheDiskCannotReadIsFetchedAgain` in `internal/node` failed before. `internal/storage/blob/damage_test.go` has the fault that passes, and the start.
The report's script measured the fetch by the growth of the blobs' files, which now shrink again as the bad one is deleted. Counting the other files, it saw 31 of 32 MiB fetched, and no exit.
