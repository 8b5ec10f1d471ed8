# Custody ends while the custodians are away

Status: fixed. [The rebuild of a partition without a majority](one-short-partition-stops-all.md) had caused it, and no release has it.

**Found by** the independent test of the fixes to rebuilds, by a model.

**How it showed.** One replica was stopped while shards were written and deleted. The other two were killed, and two nodes joined. When all were back with their disks, about 40 of 600 old versions were gone for good.

**Cause.** A replica shelves an old version that its live sources deny, and then reported that it was whole. Once all three did, placement released the custodians, which erased the only copies at their return.

**Fix.** A report lists the partitions that have shelved blobs. Custody ends only when every replica is whole and has none.
A current version is never shelved, so a replica that lacks one is not whole, and none could be lost this way. Attachments are shelved, and are now kept likewise.

**Cost.** While a node is down and a partition has shelved blobs, each node that the partition leaves keeps its bodies, which takes room.

**Tests.** `TestAnAbsentNodeKeepsTheOldVersionsThatTheOthersDoWithout` in `internal/node` failed before. So did `TestAnyHistorySettles` in `internal/core/placement`, once its model had last holders and shelved blobs.
