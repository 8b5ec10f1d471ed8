# Purging a secret

## The problem
An agent wrote a password into a note. The note was rewritten and deleted, and `readgate get --version` still printed it, in 3 runs of 3.
Nothing could erase it: a node keeps its newest old versions however old they are, and `rm` had added a copy in the trash.

Dropping the version is not enough either. On three quiet nodes, a search of the directories found the password in three kinds of file on each: blobs, the database and the log.
All three leave deleted bytes where they are until the room is needed, and on a quiet cluster that is never.

## What a replica does with the event
| option | result |
|---|---|
| Trim the shard's chains, as the history's budget does | Not built. Who wrote when would go too, and the trimmed revisions stay in their pages. |
| Rewrite every revision as the event is applied | Not built. A shard may have millions, and the log waits for the replica's lock. |
| A key for each shard, which a purge destroys | Not built. It would cover the log and backups too, but every plain read and write would pay for the cipher, and the key would need wiping in turn. |
| **Note the position, and erase later** | Chosen. The note hides the versions at once. It is a record of the partition, so a copy and a replica that was away need nothing more. |

The content is overwritten with zeros of the same length. So no chain, page or count changes, and heads have no new field. The price is that a purged shard's old size counts against the history's budget until it is trimmed.
The checksum goes too, since a short password could be guessed from it.

## How every node hears of it
The event reaches only the shard's replicas. Any node may have the content in its arena, in the log, in a bundle, or in the garbage of a partition that it once held.

| option | result |
|---|---|
| A message to each node | Not built. A node that is down or cut off would never get it. |
| A field in the map | Not built. It needs a command of its own to the leader, which could be lost after the purge had been placed. |
| **A system shard that the same commit writes** | Chosen. Each node looks at its version once a second, and stores the last for which it has wiped itself. |

A node thus learns that something was purged, and not what. It suspects every partition that it lacks. In the arena it spares what has been confirmed as current since the purge, so busy shards stay cached.
An operator's read of an old version does not wait for that: it asks a replica, as of a barrier, whether the version has been purged. An agent's diff does not ask, since it is only of a version that the agent has been sent.

## Wiping the files
| files | what it takes |
|---|---|
| blobs | Segments that list a purged blob are compacted. Files are used again, so the end of any other may hold an earlier segment's bytes. That end is overwritten, and no present file is reused. |
| the database | Its tables are compacted, a span at a time. Pages live in files of values, which Pebble rewrites only when half of them is garbage, so that threshold is 0 meanwhile. |
| the log and bundles | The active segment is sealed once the cut has passed the purge, and the next cut frees it. |

We considered overwriting a purged blob in place, which needs no room. It shares pages with blobs that have been acknowledged, and a loss of power could tear those on all replicas at once.
So a disk that has no room for one segment hides the content at once, and wipes it when there is room.

A wrong guess: that a node which is no member has no log to wait for. Its empty log has one record, which only the next replaces, so its wipe never ended. It now writes one.

Another, which the simulation found: a node took the cut from the batches that it applied. One that lost its last partition during the wait heard of no more, and never finished.
It now takes the cut from the leader's heartbeats. It also waits until no partition is in arrears, since their events are copied forward past the cut.

## What was measured
Three real nodes, of which one was killed before the purge and started again 26 s after it. The two others had no trace in their blobs or databases within 10 s.
Their logs kept the password for the absent node. No file of any node had it 25 s after that node's return.

Under 1,080 accepts a second on three nodes and eight cores of their own, each node had 32 MB of database and 322 MB of blobs. All three were wiped 36 s after the purge.
That is one run, and a database a hundred times as large was not tried.

| the p99, in ms | the 35 s before | the 45 s with the wipe | the 35 s after |
|---|---|---|---|
| of a read | 7.6 | 11.0 | 10.2 |
| of a commit | 10.2 | 13.4 | 11.9 |

A continuous backup that had yet to copy a purged version got a gap, and took a new base by itself. We left it so: the alternative is to copy the secret after its purge.
A cluster that was restored from it then wiped itself for nothing, so backups now leave the system shard out.

## What is left
- The trash's entries have no index, so they are found by a pass over all names and purged in commits of their own. If the node dies in between, the command fails and has to be run again.
- The texts that sessions, outcomes and the record keep were left at first. They are now [redacted](redaction.md).
- A key's outcome has a keyed hash of its request for `--key-retention`.
- Files that were set aside as damaged, freed blocks of the file system, and freed memory are not overwritten.
