# one-short-partition-stops-all

Status: narrowed, still open.

**Found by** a tester's run of faults on six nodes, by a model.

**How it shows.** Two nodes that hold the same partitions are down, and the sequencer is whole. Requests are served until the log reaches twice `--log-budget`, and then all get 503, also those that need no such partition.
`/readyz` stayed 200, the status said "Serving", and nothing was logged. No data is lost.

**Cause.** The log is the only durable copy of an event until a majority of its partition has saved it. So one partition without a majority keeps the whole log from being cut, and at its bound the leader refuses reads and commits.

**What was fixed.** The members log it and give the reason `log_full`, with the nodes that are silent. They fail `/readyz` and `/routez`, and `cluster status` says "Not serving" on any node. A node that is no member still answers 200 there.

**The partition is now rebuilt.** Placement used to wait for half of a partition's replicas, since fewer might lack a body. It now also replaces a node that is gone if a live replica reports that it lacks none.
The move ends as any other, once the new copy has every event and body, and the old copy is kept until then. One move gives a partition of three its majority back, and the log is cut again.

Only an old version may be left behind; see [rebuild-waits-for-trimmed-version](rebuild-waits-for-trimmed-version.md).
A replica that lacks a body starts no move, or moves that cannot end would take the places of those that can.

**Cost.** Two nodes that are away together for over 20 s now have their partitions moved, and copied back when they return. If the log fills within those 20 s and the time that the copies take, all requests are still refused until then.

**What is left.** If no replica of a partition is up, or those that are lack a body, the log fills as before. We know of no safe fix that is left to try.

**An attempt that failed.** We built the likeliest one for a last replica that lacks a body. Its move began all the same, the unfinished copy counted toward the cut in place of the absent node's, and other nodes could copy from it.
That ended the outage, and survived the loss of the last replica's disk. But when the newcomer was also away for 30 s, its move was called off, and it erased the only copy at its return.
An acknowledged commit could then not be read with every node up, 3 times of 3, though only one disk had been lost. Today's rule kept it each time. To prevent that, such a move could never be called off, so a newcomer that dies or fills up would bring the outage back.

The other ways lose too.
- Cutting the log behind the live replicas would leave acknowledged commits on a single disk, or on none.
- The cure of [lagging-survivor-has-no-partition](lagging-survivor-has-no-partition.md) is to keep the log for longer. Here it has been kept until it is full.
- Ending the move without the body would erase one of the two copies that the absent nodes may have.
- Refusing only the requests of that partition does not help, since the log is one sequence and the others' events still fill it. The members would also have to move that partition's events out of the log into a store of their own, which is a second log.

**Test.** `TestAPartitionIsRebuiltFromItsLastReplica` in `internal/node` failed before, and `TestAPartitionWithoutAMajorityMovesOnlyFromAWholeCopy` in `internal/core/placement` has the rule.
`TestNoCopyIsGivenUpWhileTheLastReplicaLacksABody` asserts the reason and that the body survives, and has the remaining outage marked as expected to fail.
With the tester's script all 40 reads were served 25 s after the log had filled, and the two nodes held no partition.
