# A node waits for room

## The problem
Every store took `ENOSPC` for a failed disk, and stopped the node. A start writes too, so the node stopped again, and no command could reach the cluster.
[Reads](bugs/reads-fill-the-last-room.md) were one way there. A compaction, a copy, the log that is kept for an absent node, and any other program on the disk were others.

## The levels
They are for a disk of 5 GiB or more, and shrink with a smaller one.

| free | what stops | where |
|---|---|---|
| 1 GiB | entries of the trash | that node |
| 512 MiB | bodies, bundles and new partitions | that node |
| 256 MiB | agents' commits, and the keeping of the log for nodes that are down | all nodes, if this one is needed |
| 128 MiB | agents' reads and resets | likewise, from version 10 |
| none | compactions, merges of tombstones and copies; other writes use the reserve of 64 MiB | that node |
| none, and no reserve | the node, which counts as stalled until there is room | that node |

A node is needed if a partition has no majority with room without it. The same now holds for the members, who need not share a partition in a large cluster.
A node that is near a level looks ten times a second, and pleads as soon as it has its answers. That took up to three seconds before.

## The writers
One file system, in `internal/storage/room`, lies under all of them.

| writer | without room |
|---|---|
| the log, bundles, blobs and their indexes; flushes and the manifest, which have sessions, outcomes and the record; the label and the seal | It takes a piece of the reserve, and then waits. A partial write goes on from where it stopped. |
| compactions, merges of tombstones, copies of partitions | It fails, deletes its files, and tries again after 10 s. It also fails as soon as a writer of the first kind has met a full disk, so that it eats no more of the reserve. |
| a compaction's files of values | Pebble survives no failed write to one. So it is begun only with 32 MiB free, and is of the first kind from then on. |
| the reservation of a segment | It is left out below 256 MiB. One that fails keeps the blocks that it found. |
| the copy of the tokens | It is written outside that file system. It fails, and is tried again each second. |

## What was weighed

| option | why it lost, or won |
|---|---|
| Lower the budget of sessions to what is left | Agents would lose their sessions. Pruned names still leave tombstones, and the database frees room only by a compaction, which takes some. |
| Each gateway refuses reads by its own disk | It needs no new version. But a balancer sends the reads to the node with room, and the log fills the others. |
| One file in reserve, deleted at a start | The node would still exit first, and whatever had filled the disk could take all of it at once. The reserve has 16 pieces. |
| Pebble's `OnDiskFull` | It tries each write only once more, and cannot tell a compaction from the log. |
| Let every write wait | A compaction that does not fit would hold the last room for ever. |
| Count the reserve as free | The levels would no longer be what `df` shows. |
| Wait after a failed sync too | The kernel may have dropped the pages. |

## On real disks
Three nodes had an ext4 disk each, and 200 MiB of shards. Another program took every free block. The nodes went on with one piece each, and issued a token.
They were killed, the disks were filled again, and they started with one more piece. `rm --purge` of 89 shards then brought reads back, and the reserves were made whole.
With the reserves deleted and the disks filled, all three waited and said so. One obeyed SIGTERM. It and a killed one were started with no room, and all were ready 0.9 s after room was freed. The ten shards that had been kept were intact.

## What it costs, and what is left
- Each node takes 64 MiB more, or an eightieth of a small disk. Reads stop 128 MiB earlier than they did.
- A node that has been down for over 20 s while commits are refused for room must copy its partitions.
- A file system that cannot allocate ahead, such as ZFS, has no reserve, so a node there waits at once. One that reports a full disk only at a sync, as NFS may, still stops the node.
- Once most members have used up their reserves, no command passes. Room must then be freed on the disks themselves.
- Cancellations are never refused, since they take reads back. Each is a few bytes of a session.
