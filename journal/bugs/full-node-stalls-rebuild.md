# full-node-stalls-rebuild

Status: fixed.

**Found by** the independent test of replicas, by a model.

**How it showed.** One of six nodes was 91% full, and another died. About 85 of the dead node's 128 partitions were never rebuilt, and after a second loss 31 of 64 writes failed. `cluster remove` hung in the same way.

**Cause.** The leader knew nothing of disk space. Moves to the full node could not end, since it refused the bodies. It still had the fewest partitions, so it was the first choice for all other moves, which waited for it.
A partition with such a move was not mended either when it lost another replica.

**Fix.** A node reports that it is full. It is then given no partition, and the moves to it are called off. A cluster that has not formed ignores this, as it has no bodies yet.

Calling a move off frees its room, so the same move could begin again at once. The report therefore stands until twice the reserve is free, and for a time that doubles from 10 s to an hour whenever the disk fills again.

**Siblings.** A move also cannot end while no replica that is up has one of its bodies. That is right, since the copy would not be whole, but it takes one of the receiving node's four places for moves until the body is back or its shard deleted.

**Cost.** If the only node that could take a partition is full, the partition stays one copy short, even if it has no bodies.

**Test.** `TestARebuildPassesOverANearlyFullNode` in `internal/node` failed before. `TestAMoveThatIsStuckOnAFullNodeHoldsUpNoRebuild` and `TestAnyHistorySettles`, which now fills disks, are in `internal/core/placement`.
In the report's script the rebuild ended 25 s after the death. Just after the second loss 7 of 64 large writes still got 503, as they must where one replica is full and another down.
