# Rebuilding a node

Chosen: **files first, then one checkpoint as one table, with the partition's events spooled meanwhile; blobs by ID, in batches.**
The benchmark is `bench/rebuild`. [Many shards](many-shards.md) has the memory that this takes.

## The problem

Three things were measured at `42a5c23`.

| | measured | cause |
|---|---|---|
| [A rebuild under load never ended](bugs/rebuild-never-ends.md) | 1,178 MB copied in 45 s, and no partition held | The log was cut past each copy, which started over and said so only at debug level |
| Records came at 51 MB/s | | Each key went through the memtable, one page at a time |
| Blobs came at 10,000 a second, whatever their size | | Each of 64 workers fetched one, and waited for a sync that is rationed to one in 6 ms |

The limit is the slower of disk and link. On loopback that is the disk, which took 0.5 to 1.8 GB/s of synced writes here, depending on the neighbours.

## Making it end

| option | verdict |
|---|---|
| The leader keeps the log for a copy in progress | Not built. The log's budget is all that protects the other nodes, so a long enough copy must still lose |
| Copy immutable files before the checkpoint | Built. The time that matters no longer grows with age, and a broken copy keeps its files. It is not enough alone: a slow link or a small log still loses |
| Spool the partition's events during the copy | Built. One partition is a 256th of the log, so 70 MB of memory outlast a log of many gigabytes |

The spool is in memory. When it is full it just stops, and the log may still have the rest; only if not does the copy start over, with a warning.

Two more ways to lose showed up on the way.

- **The pin's answer waited behind pages.** The first test delayed the bulk lane by a second, and the log was cut past the checkpoint before its index had arrived.
  A pin is now a call of its own, on the lane of queries.
- **The rebuild itself filled the log.** A node that lacked one partition held the whole log until its budget. The cut then went to the majority's mark, which can be past the
  partitions that the node has already got. Such a node is now spared only half of the budget for what it lacks, and all of it for what it has. A node that lags also starts no more copies. Both are by argument; I did not see that loss happen.

## Speed

Three nodes shared 7 cores and one disk, on a machine that was busy with other work. A time runs from the empty node's start until it is ready, so it includes a second or so of joining. These are single runs unless two figures are given.

| what is fetched | change | MB/s idle | MB/s under load | p99 of reads, commits, ms |
|---|---|---|---|---|
| 1 million shards of 1,100 bytes | batches, and tables ingested | 176, 186 (114,000 and 130,000 shards a second) | | |
| 150,000 and 200,000 of 15 KB | the same | 383, 575 | 268, at 3,200 attempts/s | 43, 48 |
| 2.1 GB of tombstones | pages of 256 KiB | 620, 469 | 353, 353, at 3,200 attempts/s | 47, 50 and 18, 20 |
| the same, run alternately with those | calls grow to 1 MiB while they take under 12 ms | 731, 640 | 453, 516 | 20, 23 and 15, 17 |
| 2.5 GB of tombstones, `--log-budget 8MiB` | pages of 256 KiB | 394 | 185, at 4,000 attempts/s | 68, 74 |
| 2.5 million shards of 1,030 bytes, in memory files | all that, and a lock for each stripe of the blob table | | 221, at 2,000 attempts/s (161,000 shards a second) | 121, 112, with a profiler running |

Old and new in turn, with 100,000 shards of 15 KB and 4,400 attempts a second, which nearly fill the 7 cores. The load lasted 8 s, so the old build ended on an idle cluster.

| | MB/s | read p99, ms | commit p99, ms |
|---|---|---|---|
| before (`02e449b`) | 120, 115, 98 | 42, 51, 53 | 52, 56, 68 |
| without yielding | 268, 340 | 74, 38 | 123, 48 |
| as built | 178, 331 | 85, 38 | 166, 48 |

**Yielding.** A second run of the 2.5 million, with no profiler, was far worse than the first: on full cores the agents fell 2.5 s behind. A source whose cores are under a quarter idle now serves rebuilds on a quarter of one core.
In one run the agents then kept their rate, with a p99 of 110 ms for reads and 567 for commits, and the rebuild took 32 s in place of 23. **That still misses 100 and 250 ms**, and I did not find why commits are slower than reads.
With large bodies yielding showed no gain. At 6,400 attempts a second, which overloaded the cores, the read p99 was 1,203 ms with it and 346 without, in one run each.
In all these runs the rebuilding node took its CPU from the same cores, which on its own host it would not. So the evidence for yielding is thin; it stays because nothing else bounds what a source gives.

**Blobs by ID, and not whole segments.** Streaming a source's segments would read its disk in order, and need no search at the receiver. But a segment mixes all partitions,
so that suits only a node that wants most of what one peer has, and single missing blobs would still need the other path. I did not build it.
The price is a random read for each blob at the source. A batch starts all its reads before it waits for any.

**What is left.** Small blobs are limited by CPU, about 10 µs each at the receiver and 8 at the source, and so miss half of the disk's speed.
Large ones are limited by the store's one writer.

## Wrong guesses

- **"A megabyte under way is enough."** It is at an idle round trip. On busy cores a page of 256 KiB took 6 ms, nearly all of it waiting to be scheduled.
- **"Ingesting is a drop-in."** Pebble compares file systems with `==` before it links a table, and ours held a function, so it panicked.
- **"The sweep is idle during a rebuild."** Each new partition called for a walk through all blobs, which was 11% of the receiver's CPU. It now waits for the end.
