# Where the Raft log is kept

Chosen: **records in reused segment files**, in a second `blob.Store`. The log in Pebble is at `a825106`, tuned as well as we could.

## The problem

Runs of 12 s met the limits of 25 and 50 ms, and runs of a minute often did not: 55 / 180 and 39 / 68 ms on the quiet machine. A hot shard beside
the peak had been blamed for 987 / 1,252. Half-hour runs were worse still, and we had put that down to other work on the machine.

So we logged every slow step, every file's writes and every deletion, in 100 s at the peak. Slow batches came every 8.5 s, on all three nodes at once, and each time a sync had
taken 20 to 50 ms. At those moments the log's database was flushing, compacting, and deleting about 140 MB on each node. The file system
discards deleted blocks, and the stalls followed the deletions even where little was being written. The three logs hold the same entries, so their memtables fill in step.

An entry lives for 10 to 20 s. Pebble wrote it to its own log, then to a table, and then one and a half times more in compactions.

## Options

Three nodes on one disk, 100 s at the peak, one run each on a shared host. A slow batch is one of plain GETs that took over 20 ms.

| | the log's writes, MB/s | its deletions, MB/s | slow batches | p99.9 read / commit, ms |
|---|---|---|---|---|
| Pebble, as it was | 67 | 43 | 5,506 | 38 / 47 |
| Pebble, with tables of 2 MB and paced deletions | 37 | 25 | 3,432 | 32 / 44 |
| **segments** | 21 | 0 | 321 | 24 / 32 |

The second row flatters Pebble: its pacing let dead tables pile up, and in a longer run 4 GB of the partitions' were waiting on each node.
Its slow batches were mostly mark phases of the collector, and how many of those a run catches varies, so the counts say less than the bytes.

The choice was then checked on the quiet machine, alternating with `a1e11cc`. `70f12f8` also has the changes under [The other database](#the-other-database).

| p99 read / commit, ms | before | after |
|---|---|---|
| scope `commit`, 60 s | 21 / 26, **55 / 180**, **39 / 68** | 17 / 20, 16 / 20, 16 / 20 |
| scope `session`, 40 s | 25 / 32, 17 / 21, **47 / 78** | 20 / 23, 16 / 20, 17 / 21 |
| µs an accept, in the same order | 805, 807, 709; 792, 762, 747 | 765, 739, 736; 876, 751, 784 |

Not built:

- **Pebble's `Excise`**, to drop whole tables with no compaction. Each entry would still be written twice and its file deleted.
- **Pebble's `record` package**, or a library for write-ahead logs. The first reads only from a file's start. The others do not go through the
  file system that the simulation replaces. The blob store already had checksums, reuse of files, reads by ID and tests against power loss.
- **A blob for each entry**, named by index and term. One sync then covers several blobs, and a crash may leave holes that look like damage.
  With one record in flight at a time, only the last can be torn.

## What it cost

A record is padded to 4 KiB. An independent review found that the budget did not count that, so a quiet cluster with a node down could have taken
39 times its `--log-budget`. It also found that any directory named `log` passed for an old log to upgrade, and emptied the real one. Both are fixed, and tested.

Since each record has all that the node knows of its peers' disks, a damaged log can now give that up. Seed 3775 of the simulation had needed it.

## The other database

The partitions' keys are hashes, so a compaction rewrites much of the database: 22 MB/s for three nodes in scope `session`, in bursts. Deletions now leave 5 ms for each MB.
We paced the compactions' writes too, and that was a wrong guess: [two half-hour runs failed](soak.md#pacing-that-fed-itself), and without it runs of 70 s on the quiet machine waited no longer.

## A log that has lost its end

Only the last record can be torn, so a log that simply ends early looked sound. An independent check deleted one node's newest segment while a second node was behind and the leader down.
The two elected a leader, and 139 acknowledged commits were lost. A file named after the newest segment's first record (`4f517fd`) caught that, but the next check truncated the segment, and zeroed its tail,
with the same result. Now the number of each record is written to a small file after its sync, and never synced itself. That can only be behind, so it condemns no sound log.
The same steps then lost nothing. A third check emptied that file as well, and the log passed for whole again.

So we asked which states of that file, the tally, a loss of power can leave. Those cannot count as damage, or a cluster that lost power everywhere would set every log aside.

| the tally | can a loss of power leave it so? | it counts as |
|---|---|---|
| missing, beside records | No: it is made, and its directory synced, before the first record. | damage |
| garbled, or cut within its number | No, if a disk writes one sector whole. | damage |
| behind | Yes. A start now brings it up to date and syncs it. | sound |
| empty, or zeros | Not any more, but `a4e9af4` never synced it. Two nodes in `format3.zip` have it so. | damage, if the last record says that the tally was synced |

Records say so in a field that older builds ignore. A log that is behind on its tally and has also lost its end is an old disk like any other:
to notice that would take a second sync for every record.

## A sync that failed

A node exits when a sync fails, and its next start synced the newest segment before trusting what it found there. That is not enough on Linux, which can go on serving
the pages that it failed to write, and reports the failure once. A test with such a file system showed blobs that a start had vouched for and the device did not have.
A start now writes the last 4 MiB of records in that segment again, if it has no index, and then syncs. Wiping them when the sync fails was the other way, but the process may not live to do it.

## What is left

The collector's mark phase, 200 to 350 ms every 9 to 11 s on each node. With collections forced every 3 to 4 s on a slow host, in scope `session`, one run each:

| cores for each node | marking, ms | p99 read / commit, ms | µs an accept |
|---|---|---|---|
| the governor | 230 to 350 | 32 / 38 | 1,059 |
| four | 235 to 300 | 39 / 53 | 996 |
| five | 260 to 350 | 42 / 67 | 1,102 |
| eight | 80 to 95 | 29 / 32 | 1,061 |

Nothing was changed. Go cannot be given more cores while it marks, and the real cure is fewer objects than today's 1.7 million.

## Segments that grow

Until the log is first cut it has no file to reuse, and under a light load that lasts for minutes. A sync of a file that has grown must also store where its new blocks are.
These are µs for a record and its sync, in three alternating runs of `BenchmarkAppend` on a disk that others were using.

| record | growing with each record | **growing by 256 KiB of zeros** |
|---|---|---|
| 2 KiB | 3,099, 340, 273 | 185, 224, 269 |
| 14 KiB | 594, 409, 442 | 203, 216, 327 |
| 60 KiB | 464, 439, 687 | 338, 254, 423 |

The zeros go with the record that outgrows the file, so there is no second goroutine, and no kind of file that a start must know about. The price is that a new segment is written twice.
In a profile of three new nodes all syncs took 38 µs for each accept, where they took 50. Preparing whole files in the background was not built: it would leave the first segment as it was, and write 32 MiB at a time.
