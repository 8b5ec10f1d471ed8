# Forks: what a long session costs to begin, to keep and to move

Chosen: a fork still copies its parent's reads through the log, but **as one list of bytes that nobody decodes until it must**. The parent's replica, the child's replicas, the record and the gateway's pack all use that list.

## The problem
[The fleet](twelve-servers.md) begins 1,000 sessions a second, each as a fork of 900 reads. On twelve servers forks took about a third of a gateway's CPU, and two thirds of the log.
`go test ./internal/node -run WhatAForked -v` follows such sessions on twelve nodes in memory. Its bytes repeat to within 1 or 2 KB, and an idle cluster's have been taken off.

| KB between nodes | before | first step | second | the least that this design allows |
|---|---|---|---|---|
| a fork | 117 | 76 | 52 | 35: seven trips of 5 KB, which is about the entropy of the names and versions |
| its first commit | 62 | 8 | 9 | 8: a later commit's 4, and the hashes for the leader |
| a commit at a node that has no entry | 91 | 75 | 75 | 45 |
| seven reads at such a node | 29 | 31 | 30 | 17, as at home, if no commit follows there |
| the commit after those | 68 | 68 | 68 | 8, if the pack need not be logged again |

A byte in the log crosses six links: to the leader, to two followers and to three replicas. Seven reads take 17 KB here only because each has a round to itself.

What a fork paid for:

- Its parent's view came as 49 bytes a read. The gateway decoded that, and encoded the event.
- Three replicas each decoded the event twice, inserted 900 records one by one, and encoded the state. Nobody asked them for it.
- The gateway did the same, packed the records, and asked replicas for 900 versions, since the reads were older than its table of writes.
- The first commit logged the same 900 reads again, for the record.
- It could [not pack them at all](bugs/fork-stayed-unpacked.md) unless a read followed within 100 ms, which is just what fails under overload.

## Why the reads are still copied

| option | verdict |
|---|---|
| Name the parent and a position. | Not built. The child's replicas are other nodes, and the parent may be reset, pruned or moved before they ask. Its old states would have to be pinned, across partitions, backups and rebuilds. |
| Store each list once in a partition, by its hash. | Not built. One lead's 250 agents fall into 256 partitions, so nearly every list would be the first there. |
| Send the list past the leader, like a blob. | Not built. It saves three trips of seven, and gives sessions all that blobs need: staging, repair and collection. |
| **Copy, but only once, and in few bytes.** | Chosen. A session stays whole in its own partition, so pruning, resets, moves and backups have no new case. |

## The steps

**First** ("Make a fork's copies a pack from the start, and log them once"):

- Plain copies lie in the event as one list. A replica stores that as a part of the new session.
- The record takes the list from the same event, as the baseline of the session's first commits. A fork that never commits thus costs the record 7 KB that it did not before.
- The gateway makes the list a pack, and checks that in place. So a gap in its writes no longer makes new packs, each of which had to be logged.
- A version from before the table of writes is asked for once by each gateway. Any later write is in the table, so the answer stays good until a gap.
- A long view is sent with each read by its difference from the last: 14 KB in place of 44.

A replica's fork fell from 1,100–1,800 µs to 230–320, in `go test ./internal/replica -bench Fleet` on a busy machine. The benchmark changed in between, so take that as rough.

**Second** ("Share one parent's copies, pack and check among its forks"). I had meant to stop, since by my arithmetic sharing would save a twentieth of a core.
A profile of a real gateway at 140 forks a second showed about 9 of its 39 seconds still going to forks. Work that misses the processor's cache was three or four times dearer there.

| in that profile, seconds | now |
|---|---|
| 2.1 to fetch the parent's view and make the event, and 0.9 to serve such views | The replica keeps the list until the parent's next event, and the gateway passes it on. |
| 1.7 to pack, and 0.7 to check the pack | Forks with the same list share both. |
| 0.8 to walk the list each time that its event was decoded | Only whoever uses it walks it. A malformed list prunes its session. |
| about 3 to write the database's files | Names share their ends too, so the list has 7 KB in place of 10. |

These were not timed one by one afterwards.

## The hour on one disk
With one node dead, the two that are left in its zone each hold half of all partitions: 125,000 live sessions, and 4,000 attempts a second. The benchmark now plays such a node at a thirty-second of its size, with pruning.

**The planned flags could not have worked.** Live sessions took 3.3 GB, and a prune leaves four fifths of the budget. So 4,352 MiB was at the edge, and agents were pruned at work with 3,072, and in one run of two with 3,500. The budgets and the documents also added up to 9.2 GB, on a disk of 8.3.

| a session's whole state, 20 to 27 KB | is left of it | µs |
|---|---|---|
| Pebble's own compression is of this kind: matches only (S2) | 64–69% | |
| a Huffman code, as blobs have | 66–72% | |
| **zstd, fastest** | 49–57% | 90–300 |
| zstd, default | 48–55% | 110–510 |

With zstd a live session takes 21 KB in place of 27, since the events since its last rewrite are stored as they came. An hour within 3 GiB pruned no live agent. It costs 4% of a real gateway's CPU.
The disk then stayed between 4.2 and 5.6 GB from the fifteenth minute on, with a peak of 6.2. That is the factor of two that the manual gives. Those runs had Pebble's levels and tables scaled down too, which the benchmark does not do.

The same profile showed two lookups in the database for each attempt, of a summary that had been evicted three seconds after its last event. Summaries now stay for two minutes, and a session's parts are read by one scan.
A session that is due to be written whole is written at once. On a real node those had held half a gigabyte until their checkpoints.

These are three runs each, in turn, of twenty minutes with no pruning. The machine grew quieter as they went.

| one replica | µs for an attempt | for a fork | a live session, KB | the disk's peak, GiB |
|---|---|---|---|---|
| after the first step | 172, 140, 111 | 434, 335, 283 | 27 | 8.2–8.3 |
| zstd, summaries and one scan | 133, 113, 87 | 387, 322, 361 | 19 | 7.7 |
| the second step, and writing at once | 120, 103, 77 | 162, 148, 181 | 20 | 7.7 |

So the budget gained far more than the disk did. Pebble had found part of that compression, and keeps garbage until it is half of its files of values.

## What did not help

- **Making a new pack just before the old one must be logged again.** I expected a pack to be logged for its age, and its successor two commits later. But the fleet's sessions get a new pack every 15 commits, before that age. Over 62 commits the change made 2,266 bytes of 2,265, and I dropped it.

## What is left

- A commit of such a session sends the leader 2.3 KB on average, of which 0.9 are its packs and their hashes, and about as much its loose reads.
- **A session that moves logs its reads twice**, 10 KB each time: whole with its first commit there, and then as a pack. Only its old gateway knew its baseline. When a node's 35,000 agents move at once, that doubles the log for a minute.
- A new leader needs every session's hashes. On twelve servers that doubled what gateways sent it, for one think.
- A page of the record counts a packed set by its entry, and not by the whole set that a replica makes of it. So it can be larger than its limit of bytes. This was seen in the code, and not tried.
- A read at a node with no entry has a replica load the session, which takes a millisecond, to learn what the read would replace.
