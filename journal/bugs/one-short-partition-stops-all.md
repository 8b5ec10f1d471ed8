# one-short-partition-stops-all

Status: fixed.

From version 9 the leader [copies such a partition's unsaved events forward](../short-partitions.md), and only its own requests get 503. Until a cluster is finalized, all are still refused at twice the budget.
The rest of this file is the history.

**Found by** a tester's run of faults on six nodes, by a model.

**How it shows.** Two nodes that hold the same partitions are down, and the sequencer is whole. Requests are served until the log reaches twice `--log-budget`, and then all get 503, also those that need no such partition.
`/readyz` stayed 200, the status said "Serving", and nothing was logged. No data is lost.

**Cause.** The log is the only durable copy of an event until a majority of its partition has saved it. So one partition without a majority keeps the whole log from being cut, and at its bound the leader refuses reads and commits.

**What was fixed.** The members log it and give the reason `log_full`, with the nodes that are silent. They fail `/readyz` and `/routez`, and `cluster status` says "Not serving" on any node. A node that is no member still answers 200 there.

**The partition is now rebuilt.** Placement used to wait for half of a partition's replicas, since fewer might lack a body. It now also replaces a node that is gone if a live replica reports that it lacks none.
The move ends as any other, once the new copy has every event and body, and the old copy is kept until then. One move gives a partition of three its majority back, and the log is cut again.

Only an old version may be left behind; see [rebuild-waits-for-trimmed-version](rebuild-waits-for-trimmed-version.md).

**It is also rebuilt if the last replica lacks a body,** from version 8. That is likely under load, since a body is acknowledged once two of three have it.
The move ends once the newcomer has saved the records, and lacks only old versions or bodies that its sources deny. The absent node that it replaces becomes the partition's [custodian](../../internal/core/placement/custody.go).
A custodian keeps its bodies and is asked for them, and is not removed, until every replica is whole. So the move erases no body. The newcomer is a full replica, so nothing is called off later, which is where the attempt below lost data.
Shards whose bodies are away get 503, and the nodes that lack them are not ready, until one of the absent nodes is started.

On six real processes, two were killed after they had stored bodies that the third replica missed. Before, the log was full after 149 commits of 200 KB. Now all 300 were accepted, and all 600 bodies were read once the two were back.

**Cost.** Two nodes that are away together for over 20 s now have their partitions moved, and copied back when they return.

**If it cannot be rebuilt,** because no replica is up or those that are lack tombstones, we first lifted the log's bound. That served the others only for as long as the members' disks had room.

**An attempt that failed.** We built the likeliest one for a last replica that lacks a body. Its move began all the same, the unfinished copy counted toward the cut in place of the absent node's, and other nodes could copy from it.
That ended the outage, and survived the loss of the last replica's disk. But when the newcomer was also away for 30 s, its move was called off, and it erased the only copy at its return.
An acknowledged commit could then not be read with every node up, 3 times of 3, though only one disk had been lost. Starting no move kept it each time. To prevent that, such a move could never be called off, so a newcomer that dies or fills up would bring the outage back.

The other ways lose too.
- Cutting the log behind the live replicas would leave acknowledged commits on a single disk, or on none.
- The cure of [lagging-survivor-has-no-partition](lagging-survivor-has-no-partition.md) is to keep the log for longer. Here it has been kept until it is full.
- Ending the move without the body would erase one of the two copies that the absent nodes may have, unless it leaves a custodian.
- Refusing only the requests of that partition does not help, since the log is one sequence and the others' events still fill it. The members would also have to move that partition's events out of the log into a store of their own, which we took to be a second log. It need not be: they can move to the log's own end.

**Test.** `TestAPartitionIsRebuiltFromItsLastReplica` in `internal/node` failed before, and `TestNoBodyIsGivenUpByAPartitionWithoutAMajority` in `internal/core/placement` has the rule.
`TestNoCopyIsGivenUpWhileTheLastReplicaLacksABody` asserts that commits go on, and that either absent node brings the body back. `TestAPartitionWithNoReplicaUpStopsNoOther` has the copied events. Its read with full disks failed while the bound was only lifted.
With the tester's script all 40 reads were served 25 s after the log had filled, and the two nodes held no partition.
