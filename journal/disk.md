# What an accept costs the disks, in syncs and in bytes

Chosen: the log keeps **as many spare files as it has segments**, a sync's thread **asks for short turns** on a core, blobs' syncs **follow the tick**,
small shards have **longer chains**, and large blobs are **packed**. Not chosen: bodies through the log, writes past the page cache, and a compressor that finds repeats.

## The problem

A flat prototype spent 6 µs an accept on its log and had no blobs. The product spent 40 and 46. And a disk that takes 326 MB/s allows 13.6 KB for each of 24,000 accepts a second, over all three nodes.
The target was 13 KB, and `/proc/PID/io` said 26.

Unless it says otherwise, each figure here is from three nodes on four quiet cores, with a third of the workload `closed`, at saturation. Other work used the same disk, and totals moved by 10% between runs of one build.
So rows of a profile say more than totals do. At this scale a sync is shared by a third as many accepts as at the full one.

## What a sync costs

A write and its `fdatasync`, from a C program on an idle ext4 with no journal. Each cell is µs of CPU, and then the median wait.

| the file | 12 KiB | 64 KiB | 256 KiB |
|---|---|---|---|
| grows | 199 / 575 | 179 / 511 | 222 / 643 |
| has its blocks reserved | 136 / 424 | 152 / 468 | 176 / 581 |
| is written over | 113 / 363 | 121 / 393 | 133 / 457 |
| grows, with `O_DIRECT` | 162 / 489 | 169 / 541 | 146 / 549 |
| is reserved, with `O_DIRECT` | 114 / 369 | 125 / 429 | 124 / 541 |
| is written over, with `O_DIRECT` | 105 / 350 | 113 / 391 | 112 / 459 |

So the size hardly matters, and no way of writing gets under about 110 µs. That is three requests to the device: the data, the inode with its new time, and a flush. `RWF_DSYNC` changed nothing.
The prototype's 6 µs is that same price, shared by three times as many accepts. What can be saved is the number of syncs, and their growing files.

## Each change

| change | by itself |
|---|---|
| The log keeps up to as many spares as it has segments, where it kept three. | No change at this scale. At the full one a cut frees six segments or more, so half were deleted, made again and filled with zeros. In a test with cuts of ten segments it now makes no new file. |
| Zeros are written ahead in parts of 16 KiB, and not 256. | The kernel's count fell from 101 to 58 MB/s, where the nodes wrote 54. It [counts whole folios](write-once.md#the-kernels-count), which are as large as a file's first writes. No CPU was saved. |
| A log whose records are 64 KiB or more reserves its new files, and writes no zeros. | At the full scale zeros would add 80 MB/s until the first cuts. That is arithmetic: the records are smaller at this one. |
| A blob's file is reserved ahead. | The blobs' row fell from 48 to 44 µs, in one run each. With steps of 4 MiB a file had too many extents for its inode, and on twelve nodes a fifth of each sync wrote their list. So there are now three steps. |
| Blobs are synced once in three ticks, from 3 to 12 ms, where it was 6. | At saturation 490 syncs a second became 287, and the writer's 31 µs became 18, at a sixth more accepts. A node with cores to spare has a short tick, and syncs sooner than before. |
| A sync's thread asks for turns of 100 µs. | The log's mean sync took 0.88 and 0.90 ms, against 2.0 and 1.5 without. That of blobs took 1.2 and 1.1, against 2.7 and 2.0. The medians of whole requests were within the noise. |
| A chain may have 8 KiB of deltas, however small its shard. | By a model of `closed` in its steady state, 0.118 blobs for each accept in place of 0.196, and 0.65 KB less. A short run has young chains, and shows little of that. |
| Blobs of 8 KiB or more are packed. | Blobs wrote 3.0 KB an accept in place of 4.7. Packing takes 3 µs and unpacking on three nodes 6, and the blobs' row was 38 and 38 against 32, 30 and 40. |

### A sync waits for a core

Under load a sync took 2.5 to 3 ms, all of it inside the call, while `/proc/diskstats` had 0.2 ms for a write and 0.13 for a flush. The rest was the run queue: the thread sleeps for each request, and each time wakes behind a busy one.
From Linux 6.12 on, any thread may ask for a shorter turn, and then goes first when it wakes. Its share of the CPU stays the same.
A thread that was kept for the writer did no better (0.93 and 0.98 ms) than one that asks before each sync and goes back afterwards, and it would have cost a hand-over at each wake-up.

### Chains of small shards

A chain used to end once its deltas came to half of the content. For a shard of 3 KB that is every third or fourth edit, and such blobs were as many as the real rewrites.
The model draws sizes and edits as the workload does. Its bytes are those of contents and deltas, on three nodes.

| a chain's deltas may take | blobs for each accept | KB | mean depth |
|---|---|---|---|
| half of the content | 0.196 | 7.87 | 3.9 |
| all of it | 0.142 | 7.25 | 5.2 |
| **half, or 8 KiB** | 0.118 | 7.22 | 5.8 |
| half, or 16 KiB | 0.107 | 7.01 | 7.0 |
| half, or 8 KiB, and contents of up to 4 KiB go through the log | 0.088 | 7.43 | 5.8 |

The price is a read that misses the arena: it applies two more deltas. In a large cluster a head also keeps half as many bytes of deltas again, within its budget.

### Packing

These are for 15 KB, on busy cores: the size that is left, and the µs to pack it.

| | the swarm's prose | Go source | this project's manual |
|---|---|---|---|
| **a Huffman code of the bytes** | 54%, 30 | 61%, 30 | 58%, 27 |
| S2, which only finds repeats | 78%, 20 | 57%, 18 | 59%, 24 |
| zstd at its fastest | 49%, 199 | 41%, 130 | 42%, 115 |

The gateway packs a blob once. It then stays packed between nodes, on disk and in a rebuild, and is unpacked for the arena or for a read. Packing in each blob store would have needed no new message, but packs three times and spares no link.
Content that does not lose an eighth in its first block is sent as it is.

I expected the kernel and the links to repay all of the CPU. They repay a few µs at most, so **this buys 12% of the disks' bytes with 1% of the CPU**. Without it the target is missed. Content that is random gains nothing, and would miss it too.

## The result

`bench/writes` ran for eight minutes, once each, with a fifth of the workload at load 3, on busy cores. Budgets were small, so that history, the record and outcomes were being dropped after two minutes, and blobs compacted from the fifth.
There were 1.22 attempts for each accept. These are the KB that all three nodes wrote for each accept.

| in minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| `closed`, with every change but packing | 14.6 | 14.1 | 14.3 | 14.9 | 14.0 | 14.7 | 14.4 | 15.0 |
| **`closed`** | 13.0 | 11.5 | 11.9 | 12.2 | 12.4 | 12.5 | 12.9 | 12.6 |
| **`closed-tasks`** | 13.1 | 11.6 | 12.6 | 12.2 | 12.6 | 12.6 | 12.7 | 13.1 |

In the last minute of `closed` the log took 5.0, blobs 3.4, checkpoints 3.5 and their compactions 0.6. **So the target is met, with little to spare**, and a name for each task missed it once after the first minute.
About 0.7 of each figure is the padding of syncs, which at the full rate would be under 0.2. Against that, the compactions were still growing, and the file system adds a block for each sync.
Once blobs' files are reused, the kernel's count is again too high.

Where every write is a rewrite, blobs wrote 28 KB an accept in place of 47. That took 885 and 812 µs with packing, and 746 and 978 without, which tells nothing. By the profile above it should cost 60 to 80 µs there.

## Bodies through the log

A body that goes through the log needs no staging and no sync of its own. The commit "Try sending bodies of up to 64 KiB through the log" stores each as a revision, in the database's pages. These are three alternating runs of 9 s, before packing.

| µs for each accept | blobs | through the log |
|---|---|---|
| the log | 33, 34, 39 | 29, 34, 28 |
| blobs | 32, 30, 40 | 0 |
| messages between nodes | 27, 28, 31 | 23, 21, 22 |
| checkpoints and Pebble | 23, 29, 27 | 68, 81, 64 |
| applying the log | 34, 36, 38 | 39, 42, 40 |
| **those five** | **149, 157, 175** | **159, 178, 154** |
| first touches of memory | 42, 36, 44 | 14, 18, 14 |
| everything | 718, 736, 807 | 665, 730, 637 |
| median commit, ms | 18, 18, 23 | 14, 16, 13 |

Its totals are lower, but not for its storage: loading the shards had already grown its heap, and the unrelated rows show that its runs had a quieter host. An earlier pair, after 25 s of warm-up, gave 726 µs against 832, with the same doubt.
What decided was the bytes: in that pair it wrote **16.1 KB an accept against 12.6**, since each body is written twice. It also allocates nearly twice as much, and in a large cluster every body would pass through the leader.
At the full scale the blobs' syncs are shared by three times as many accepts, while its copies are not.

Keeping a body in the log's own file would write it once, with one sync. It was not built: the log could never reuse a file, and half of what history keeps would be dead entries.

## Writing past the page cache

"Try writing blobs past the page cache" took the blobs' row from 44 to 42 µs, in one run each. But a restart, a rebuild and the compactor then read from the disk what they now find in memory. For the log it would put a follower's catching up on the disk too, on the goroutine that runs Raft.

## Reused files and loss of power

A record's checksum is seeded with a salt, which is in the file's name and changes with each use. The new name is synced before any record is written. The simulation plants both faults: a file that keeps its salt, which a test finds,
and a name that is not synced, which its second seed found. A spare now keeps its index until it is used, so that a start need not scan it. Nothing in the format changed for this.

## Wrong guesses

- **"The log does not reuse its files."** It did, but not before its first cuts, and a run of ten seconds ends sooner. Until then its zeros double its bytes.
- **"The nodes write 26 KB an accept."** Half of that never reached the disk.
- **"A slow sync is a slow disk."** Three quarters of it was the wait for a core.
