# Writing each byte about once

## The problem

After a few minutes at the peak, a node wrote 9.3 KB for each attempt. The log and the new bodies need 2.3. Over half of the rest was Pebble compacting
sessions, outcomes and deltas that were soon deleted. The target was 3.5 KB. **It is met until bodies need compacting, and then missed by 3%.**

Nothing counted these bytes, so the first step was a metric and `bench/writes` (`2571b25`).

## The result

Three nodes ran `peak-tasks` at 8,000 attempts a second for 12 minutes, with `--session-budget 512MiB --key-retention 3m`. Both builds ran side by side, once, on 16 cores each.
The host was busy, and both had a read p99 near 0.8 s. Other work lies between the two commits too, among it the tombstones' own files.

| bytes for each attempt, on a node | before (`d2e4f18`), minutes 6 to 8 | 10 to 12 | pages (`6389ccb`), 6 to 8 | 10 to 12 |
|---|---|---|---|---|
| the log | 933 | 941 | 903 | 907 |
| bodies, which are compacted from minute 9 | 1,491 | 1,714 | 1,486 | 1,728 |
| the database's flushes | 933 | 927 | 746 | 794 |
| its compactions | 5,889 | 5,563 | 118 | 184 |
| tombstones | | | 43 | 0 |
| **all** | **9,247** | **9,146** | **3,296** | **3,614** |
| the database's size, MiB | 1,309 | 1,376 | 2,257 | 3,294 |

| µs for each accept, over three nodes, from profiles near the end | before | pages |
|---|---|---|
| Pebble | 221 | 67 |
| Pebble and the replicas | 333 | 198 |
| everything, over the whole run | 993 | 905 |

The aim for the second row was 13, and it is far off. What is left is flat: every replica decodes and applies every session (44 µs), and decodes it again to prune it (32 µs).

**The price is disk.** A deleted page stays until a compaction reaches its key, and its file stays until the other pages in it have gone.
A run of 24 minutes, with an eighth of the load, the budgets and Pebble's sizes, was level from minute 14: 453 to 470 MiB, where the old layout took about 170.
It wrote 4.2 to 4.3 KB in each of its last five lines. At that rate the log's cost for each sync is shared by fewer attempts, and the log took 1.3 to 1.4 KB.
With the default budgets, sessions and outcomes are first dropped after an hour or more. No run has been that long.

## The options

These ran at that eighth, once each, on a machine that was overloaded. They are the database's bytes for each attempt, in minutes 8 to 10.

| design | flushes | compactions | |
|---|---|---|---|
| as it was | 965 | 5,966 | |
| no compactions for dense deletions | 970 | 2,509 | kept |
| that, compression, and twice as many tables in level 0 | 730 | 1,520 | scans merge twice as many tables |
| no such compactions, and values of 128 bytes or more left in the files of their flushes (`653ead6`) | 988 | 948 | Each record is still a key, which costs CPU and is compacted |
| sessions and outcomes in pages (`124a175`) | 1,077 | 599 | |
| deltas too (`c2f56f2`) | 984 | 455 | |
| pages compressed | 713 | 290 | 6 µs an accept; kept (`c6a5996`) |
| tombstones out of the database too | 782 | 255 | |

One attempt's records were 394 bytes of sessions, 266 of revisions, 95 of outcomes, 63 of heads and 26 of old chains, before compression.

**The log as the store of deltas** (`981bdd2`) was built only as a bound: it writes no delta, and cannot read one back. It saved about 250 bytes of flushes (489 against 746, in minutes 4 to 6).
A real one must keep 900 bytes of log for as long as 200 of them are needed, and copy the survivors forward. A node that is no member has no log, and a rebuilt one has none from before its copy.
So it would still need the pages, as a second path.

**Compressing the log** with S2 (`cca1afe`) saved about 250 bytes: 1,089 against 1,339, in two runs with about 335 syncs a second. That would meet the target.
But it took 9 µs an accept, between an entry's arrival and its sync, and a sync writes whole blocks anyway. CPU is scarcer than 2 MB/s of disk, so it was taken out.

**Files of our own** were designed, and not built. They need their own order of syncs, collector, checks for damage and way of being copied.
With pages as Pebble's values, one batch still saves a partition.

## How pages work

- **Only the oldest page is dropped.** So a record that a later one hides can never come back, and a deletion is one more record.
- **Survivors move to the old tables**, and are not copied to the newest page. Pages then stay in order of time, so a cutoff reads only those that it drops.
  It also leaves almost nothing to migrate: an earlier format is a partition whose records have all survived.
- **A key gets its tombstone when it is decided**, so a page of outcomes is dropped with nothing to do.
- **The index is on disk.** In memory it would take 8 bytes for each of 70 million records, and could not give way. Each checkpoint writes a sorted run of hashes, and 5 to 8 runs are merged at a time.
  That costs 36 bytes for a record. Only a filter of 2 bytes is in memory, and it is halved when the budget is short.
- **Revisions need no index**, since they are written in the order of their positions.

With an hour's 29 million outcomes and as many sessions, all small and in the page cache, a store opened in 0.6 s. A lookup took 0.6 µs for a new key, and 53 µs for an old one.

## What went wrong

Separate files of values are new in Pebble 2.1, and their failures are not handled. A test of damage and one seed of the simulation found the first two of these, and reading its source the rest:

| fault | Pebble | now |
|---|---|---|
| a damaged footer | panics | [checked first](../internal/storage/pebbledb/values.go), and reported as damage |
| a failed write or sync | panics | stops the node, and nothing later is saved |
| a missing file | opens, and panics later | refused at the start |
| a damaged block, during a rewrite | panics | checked first |
| any other failure of a rewrite | tries again at once, for ever | stops the node |
| a value that cannot be read | `Value` and `Get` return nil, and only `Close` has the error | every read looks at the error |

At first no limit was set on how long values stay in their files. A quiet node makes eight small files in ten seconds, and keeps its sessions for weeks. They are now joined after 2,048 flushes.

The simulation finds four planted bugs. A fifth, which hid old chains from a shard's history, passed 30 seeds, since no simulated agent asks for a history. A property test covers that.

## The kernel's count

`/proc/PID/io` showed 3 KB more than the node wrote, and later over 5. The excess grows once segments are reused. Their pages are still cached, in folios of up to 2 MiB, and the kernel counts a whole folio each time
that it is dirtied. This is 1,000 writes of 15,000 bytes on ext4, each synced:

| the file | counted for a write | sent to the device, with other work's |
|---|---|---|
| new | 19,091 | 43,630 |
| reused, after writes of 16 KiB | 31,375 | 25,862 |
| reused, after writes of 2 MiB | 2,111,832 | 27,287 |
| reused, after it was dropped from the cache | 19,091 | 29,773 |

So the excess never reaches the disk, apart from about one block for each sync. Dropping the cache first would mend only the count, and doubled the CPU of a write.

## Revisions in files of their own

In [a soak at half the peak](soak.md#an-hour-on-an-aged-state) the database levelled off at 1,950 MiB. That is about 13 minutes of flushes, though its sessions and outcomes lasted only three.
A page of revisions lasts until its shards have been rewritten, and each file had all three kinds. So the longest-lived kind kept the others on disk.

Pebble ends a file only at a key, so pages of revisions now have their keys after all others (`b757034`). The price is that a partition is two ranges, which a copy takes as two tables in one step.
Spans went from 32 partitions to 64, so that a flush makes as many files as before. Ending a file at each partition's revisions would have kept one range, with 512 files a flush.

One node of each build ran side by side, once, with an eighth of the peak on offer, on cores so busy that they made 500 to 1,000 attempts a second:

| minutes 12, 14 and 16 | the database, MiB | its compactions, bytes an attempt |
|---|---|---|
| before | 226, 205, 217 | 148, 609, 246 |
| apart | 140, 149, 124 | 130, 452, 201 |

That soak, from before the change, wrote 3,545 and 3,586 bytes an attempt on two nodes in minutes 21 to 27, and 3,446 and 3,458 in 36 to 41. Filing tombstones, every 14 minutes, adds about 50.
So **3.5 KB is still missed by about 2%** there. Its log took 970 to 1,130 bytes, where the full peak's takes 900.

## What to try next

- Bodies are now half of all bytes, and they are text. Compressing a blob once, at the gateway, would also spare the network.
- Pruning reads each page with its own `Get`, and decodes each session only for its keys.
- Sessions that think for minutes are written several times. If over half of the records are hidden, the rest move to the table, and cost what they did before. A second generation of pages would spare that. It was not measured.
- A view could skip the outcomes when a key has no tombstone. A long `--key-retention` would then need no more memory.
