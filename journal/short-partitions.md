# A partition with no majority stops only itself

## The problem
The log is the only durable copy of an event until a majority of its partition has saved it. So one partition whose replicas are down keeps the whole log from being cut, and at twice `--log-budget` the leader refused every request.
With three of six nodes down and a budget of 8 MiB, sound partitions got 503 after 468 commits. [The bug's file](bugs/one-short-partition-stops-all.md) has the rebuilds that narrowed this, and one that lost data.

## Options
The second and the last were built. The others were weighed by reasoning.

| option | what it comes to |
|---|---|
| Cut behind the replicas that are up. | Acknowledged commits would be on one disk or none. |
| Lift the bound while a partition is down. | The outage is only put off until a member's disk is nearly full. Meanwhile nothing holds agents to the pace of the other partitions' checkpoints, and a restart of all members refuses everybody until the returned nodes have replayed the whole log. It is in the history up to "Copy a down partition's events forward, so that the log can be cut". |
| Refuse the partition's requests, and keep its unsaved events in Raft's snapshot. | With three of six nodes down an eighth of the partitions have no replica, so that is up to 160 MB at the default budget. A snapshot is one message, each of 256 cut points holds one, and it is written at every cut. |
| Keep them in files on the members, or as blobs of sound partitions. | Files need their own way to reach a member with an empty disk, and their own proof that a majority has them. Blobs make one partition's last copy depend on another's. |
| Refuse its requests, and copy its unsaved events to the end of the log. | Raft replicates, checks and repairs the copy like any entry. The price is to write it again for each budget of log. |

We first turned down every form of keeping the events, for two reasons that were wrong. "The leader reads no event": it need not, since any node's feed gives them, also with groups.
"Every entry's header applies to every partition": a replica uses a header only with an event, and for its position. So the copy has the entries with events, and the last header.

## The design
Once the log is a quarter over its budget and a partition has no majority with a copy, the leader reads that partition's events from its own feed. They go into later entries, 256 KiB to a batch, and then the map names the copy.
From that map on, the sequencer refuses any read or commit with an event for the partition, and the cut may go as far as the copy reaches. When the log is long again, the next copy is made from the last one and the log since.

A replica that returns finds the log cut, reads the copy, and goes on with the log. Once a majority has saved it, the map drops the partition from the arrears. One replica is enough to start that, since placement rebuilds from it.

**A replica must not give itself up on an old map.** It learns of the cut from any member's feed, and of the copy from a heartbeat's reply. In the wrong order it would take itself for useless, and might erase its checkpoint to copy a peer's.
It is one of the majority that the cut relied on, so one lost disk could then lose commits. We thought of a barrier, and of loading the checkpoint again later. Instead the leader's replies give the cut with the epoch of a map that is as new, and a replica acts only on that pair.

The cut at first stood still during a copy. But a copy may wait for a bundle that is lost, and only the cut gets replicas past that. Now it moves as the old map allows, and a copy that it overtakes starts again.

Copies do not count toward the log's bound, or a large one would refuse everybody. They are bounded by themselves: a partition adds to them only what the log held when it joined.

## What is left
- Receipts, cancellations and the feed's records of that partition's sessions are not refused, since a lost one could let a stale commit through. They add to the copy.
- Creating a shard writes to each folder above it, so it is refused if one of those lies in such a partition.
- No copy can be made while [all of a group's holders are down too](bugs/down-group-fills-the-log.md).
- A copy that a change of leader breaks off stays in the log until the next one is complete.
- A partition with one replica up is served until the log is a quarter over its budget, where it was served up to twice the budget and beyond. It is usually rebuilt long before.

## Tests
`TestAPartitionWithNoReplicaUpStopsNoOther` takes three of six nodes down just after a commit and before a read that only the log has. It then commits ten budgets' worth, with and without groups, moves the lead, fills the disks and cuts all members' power.
The log must stay within its bound. After one or two nodes have returned, the commit must be there, and the read must reject its session's commit.

Of 24 seeds that were made to lose a partition under a log of 32 or 64 KiB, only two reached a copy: agents that need the partition stand still, so the log hardly grows. The simulation therefore lowers the threshold in every other term.
