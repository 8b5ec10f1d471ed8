# Thirty minutes at the peak

## The problem

Every figure for the peak came from a run of under two minutes, and the long runs had been at a quarter of it. `bench/soak` holds the full peak
for 30 minutes with small budgets, and checks the whole history. Its first run, with a new session for each task, failed within four minutes.
All runs here shared their machine with other work.

| run | memory for a node | what happened |
|---|---|---|
| `ea774c1`, 8 cores | 4 GiB | Pruning began at 2 minutes. By 6, two nodes were at 4.9 GiB, sessions were at twice their budget, and there had been three elections. Stopped at 10 |
| tidying apart from checkpoints, and a cache that gives way; 9 cores | 4 GiB | Memory held, with no election. But from 6 minutes the nodes had no CPU to spare, and sessions crept to 390 MiB of 256. Stopped at 9 |
| `d14abd2`, 12 cores | 5.5 GiB, the default | Passed every row; see [the figures](earlier-figures.md#pruning) |
| `4eda9f7`, fixed names, 11 cores | 5.5 GiB | Passed every row. For its last minutes the simulation ran on all cores at the lowest priority, and its p99 of reads was then 470 to 930 ms |

The third run had more memory and more cores than the others, so it does not show that 4 GiB would now do.

## The first failure fed itself

One goroutine took each partition's checkpoint and then tidied it. Choosing sessions to prune decoded all of them, so a round of checkpoints
fell behind. What awaited a checkpoint grew to 1.6 GB, beside a cache that kept its 2.1 GB. The live heap passed Go's limit, the collector ran
without pause and took over half of the CPU, and the round fell further behind.

| change | why |
|---|---|
| Tidying has a goroutine of its own | Checkpoints are what free memory, so nothing may hold them up |
| Pruning reads only a session's first field | It needs no more |
| Partitions search for old keys at different times | All 256 did so in one round |
| After each collection the cache is cut to leave 30% of the heap for garbage | Fixed shares cannot be right for every load. This ends the spiral whatever else has grown |

## The second: memory in the wrong place

A tenth of the CPU was lookups of single deltas in Pebble. Heads and their chains had 280 MB and needed over twice that, while bodies had 1.5 GB.
But a body that is not cached costs one read from the page cache, and a chain one lookup for each delta, about seven.
Chains now come first, and under pressure a head loses its deltas but stays.

## The tail

With the long run's p99 at twice the limit, we logged every slow step on a quiet machine, in scope `session`. Slow batches came in bunches,
and each bunch was one node's mark phase, but only when the governor of cores had gone down to three:

| cores for each node | marking, ms | p99 read / commit, ms | µs per accept |
|---|---|---|---|
| the governor, mostly three | 109 to 435 on three | 18.1 / 22.0, 18.1 / 22.5 | 624, 661 |
| four | 87 to 168 | 14.3 / 18.4 | 650 |
| five | 74 to 123 | 13.7 / 18.1 | 643 |

Go gives the collector a quarter of the cores. Of four that is one. Of three it is a quarter of each, taken in slices, and whatever is queued on that core waits.
The governor now [has four](cores.md) whenever a collection may run. The other bunches were slow syncs just after all three nodes had flushed at once, so rounds now differ in length; that was not measured alone.

## Pacing that fed itself

Four more runs with a new session for each task, after [the log left Pebble](log-storage.md), on the development machine. Its host was slow throughout: the short peak cost 800 to 900 µs where it had cost 600.

| how the partitions' database was paced | what happened |
|---|---|
| deletions, by Pebble (`7c73187`), 6.5 minutes | Its rate follows the last five minutes, so dead tables piled up: 5 GB for about 1 GB of data |
| compactions rest three times as long as they work (`70f12f8`) | **Failed.** The database grew by 185 bytes an attempt, of 128 allowed. In the last two minutes the nodes fell 8 s behind. We did not get a profile; most likely a slow compaction left more to read, and a busy node rested longer |
| compactions at 64 MiB/s (`7448c61`) | **Failed** one row: 142 bytes an attempt. A compaction holds its input and its output, and one was nearly always running. p99 was 90 / 278 ms, at 1,298 µs |
| not at all (`034d2dc`) | Passed every row, with 118 bytes an attempt. But p99 was 3.2 / 3.4 s, at 1,445 µs: the nodes ran at the edge of their 12 cores. The swarm took 3.8 cores, against 2.9 and 3.5 in the two runs before |

At `d14abd2` the same run had cost 1,150 µs, at 49 / 148 ms. The host explains some of the difference, but the two builds were not alternated, so a regression is not ruled out.
Only deletions are paced now. A sweep that searched the database for every superseded blob (5% of the CPU from the second minute on) is also gone.

## With cutoffs

Seven minutes at `a4e9af4`, in an hour when the host was quick, gave 12 / 17 ms at 617 µs. So the seconds of waiting at `034d2dc` were most likely the host's.
Its profile led to [cutoffs](pruning.md). At `f15b9ca` both runs passed every row at the first try; see [the figures](earlier-figures.md#pruning).
The swarm took 2.2 cores in the first and 2.7 in the second, so the host was slower for the second, which is probably why it cost no less.

What is left above a short run is compaction (6%), shrinking and searching for old keys (4%), and more frequent collections (3%). The small budgets exaggerate the second.

## The log's row failed in a shorter run

At `d390113`, a run of 18 minutes with a new session for each task checked 74.6 million requests with no violation. Memory, sessions and blobs were level, at 1,084 µs and a p99 of 30 / 40 ms on a slow host.
**One row failed:** the log's files were at most 218 MiB before the last third and 241 in it, where 5% more is allowed.

The series shows no growth. From 90 s on it is 194 or 195 MiB, to the last sample, but for four single samples of 213 to 241. The figure is what is left of the directory after the database and the blobs,
which are read at other moments, so a compaction's files can land in it.

To find out, one node's three directories were walked every 60 ms under the peak's rate, on 20,000 shards, beside the two metrics. The build was `7c6a585`.

| settings | samples | the remainder is over 4 MiB from the log's directory | by | the log's directory |
|---|---|---|---|---|
| the soak's, 50 s | 865 | 21, in bursts of 0.2 s about every 9 s | up to +31 MiB | 160 MiB for 25 s, then it began a sixth file of 32 MiB |
| 1 GiB of memory, 40 s | 684 | 26 | -113 to +9 MiB | 57 to 76 MiB |

In each of those samples the difference equalled, within 1 MiB, what the database's directory held beyond its metric; that of the blobs was exact. The bursts have the
pace of the flushes: a table is on disk while it is written, and in Pebble's figure only afterwards. The one burst below zero was probably a compaction, counted as it goes. So the check was wrong,
in both directions: it could also hide 31 MiB of real growth behind an early burst. The samples of the failed run itself cannot be taken apart any more.

The row now walks the log's own files, with the same limit. The old one would also have caught files that the database or the blobs leak, so
a new row judges those, by their mean, against the same 5% of the log.
The log itself can also take one more file for a while, when a checkpoint is late. If that is what the failed run met, the new row will show it. It has not had a 30-minute run yet.

## Both soaks at `2c874a8`

They ran side by side, with 8 cores for each cluster and one disk. [Faults](earlier-figures.md#pruning) has the table. The row on the log's files passed in both: at most 194 MiB, before the last third and in it.

With a name for each task, the row on the database **failed**: 2,660 MiB in the middle third and 3,783 in the last, or 247 bytes an attempt against 128. It was 109 at `f15b9ca`. It was not run again.
The cause was not known then; [the next section](#why-the-database-grew) has it. The new [lists of used keys](views.md) explain about 36 bytes by arithmetic. The rest may be compaction that had fallen behind:
the cluster used 7.3 of its 8 cores, its waits reached 35 s, and single samples swung by 800 MiB. A run alone on 12 cores, with a full compaction at the end, would tell the two apart.

### The soaks at `f15b9ca`

They ran at `f15b9ca`, on 12 cores of a virtual 32-core AMD EPYC. The simulation and other tests had 14 more, and shared the disk.

| a node's MiB, in minutes | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|
| a new session for each task: most resident memory | 5,227 | 5,277 | 5,198 | 5,182 | 5,220 |
| mean disk | 5,920 | 6,132 | 6,297 | 6,537 | 6,657 |
| most sessions, for a budget of 256 | 257 | 257 | 254 | 255 | 254 |
| 5,000 fixed names: most resident memory | 5,152 | 5,143 | 5,184 | 5,173 | 5,136 |
| mean disk | 5,494 | 5,530 | 5,580 | 5,638 | 5,686 |
| most sessions, for a budget of 16 | 16 | 15 | 15 | 15 | 15 |

| | a new session for each task | 5,000 fixed names |
|---|---|---|
| attempts/s | 8,000 | 8,000 |
| requests checked, with no violation | 123.5 million | 124.9 million |
| elections, errors, requests given up, needless rejections | none | none |
| growth of the database: [tombstones](../docs/guarantees.md#what-is-forgotten), and what awaits compaction | 109 bytes an attempt | 26 |
| CPU per accept | 932 µs | 958 µs |
| p99 read / commit | 23 / 30 ms | **30** / 40 ms |
| read p99 in the worst 30 s | 139 ms | 578 ms |

In both, a read from the start still rejected a stale commit and admitted a fresh one at the end, and every pruned session got 410 before and after reading again.
With fixed names, reads missed their target of 25 ms. No long run has had a quiet machine. [Sizing](earlier-figures.md#over-days) says what longer ones would meet.

## Why the database grew

Nothing leaked but the lists of keys. The rest of the 247 bytes was Pebble holding the database twice while it compacted. The failed run's disk is gone, so this rests on three smaller experiments.

**A count of the live records.** The soak ran with a tenth of the data for ten minutes, and a node counted its records every 30 s. These are MiB of keys and values.

| after | sessions | outcomes | revisions | heads and names | pruned names | expired keys | lists of keys |
|---|---|---|---|---|---|---|---|
| 5 minutes | 26.0 | 16.8 | 41.0 | 2.3 | 7.4 | 13.6 | 22.6 |
| 10 minutes | 25.7 | 16.9 | 41.0 | 2.3 | 16.7 | 31.3 | 45.7 |

So pruning and expiry kept up, and the lists took nearly as much as both kinds of tombstone. But the files jumped from about 180 MiB to as much as 342, for single samples.

**A replay.** A program wrote the soak's records to Pebble alone, with the node's options, at a fifth of the size and 10 or 15 times the speed. Sizes are scaled back up, in MiB. Each row is one run.

| lists of keys | tables end | base level | bytes an attempt | most on disk, at the end | largest compaction | compacted in all |
|---|---|---|---|---|---|---|
| kept | anywhere | 2 GiB | **126** | 3,268 | 1,059 | 36,600 |
| dropped | anywhere | 2 GiB | 63 | 2,755 | 888 | 31,200 |
| dropped | at Pebble's own splits, made eight times as close | 2 GiB | 62 | 2,928 | 866 | 34,300 |
| kept | every 32 partitions | 2 GiB | 110 | 2,423 | 198 | 28,000 |
| dropped | every 32 partitions | 2 GiB | 39 | 1,706 | 149 | 23,700 |
| dropped | every 16 partitions | 2 GiB | 36 | 1,589 | 74 | 23,700 |
| dropped | every 16 partitions | 1 GiB | 41 | 2,285 | 66 | 23,500 |
| **dropped** | **every 32 partitions** | **512 MiB** | **40** | 1,946 | 96 | 25,100 |
| the same, compacting after 16 flushes and not 8 | | | 38 | 2,488 | 104 | 16,800 |

The fourth row shared its cores with tests, which probably explains its growth. The replay showed two things.

- Every flush has keys of all partitions, and its tables ended at different keys each time. So they overlapped in a chain, and one compaction took three quarters of the database.
  Its input stays until its output is complete. As the database grows such a compaction is both larger and longer, and on full cores one is nearly always running.
  The failed run's 2,660 and 3,783 MiB are about twice its live records, which the third experiment puts at 1,400 and 1,750 with the lists. The replay did not reach 247, though.
- Once the database passes the size of the base level, Pebble adds a level, and deleted records stay in the lower one until the upper is full. With a base of 1 GiB that was a step of 630 MiB.
  With 2 GiB it would come near the end of a soak, and be larger. We do not know whether the failed run reached it.

| change | why |
|---|---|
| A session's latest keys are in its record, and all its lists go with its tombstone (`5a9cb90`) | A pruned session makes no commits. The price: a name that is reset after pruning has its keys looked up from then on. An empty session that is forgotten still leaves its list |
| Tables end every 32 partitions (`5a00dd5`) | A compaction takes an eighth of the database at most, and a quarter less is rewritten. With 16, a flush would sync twice as many files for little gain |
| The base level is 512 MiB (`5a00dd5`) | That bounds the deleted records that wait, and cost 6% more compaction. The step comes in the first minutes, and the next at 5.7 GB |

Compacting half as often would save a third of that work. It was not taken, since listings and scans would merge twice as many tables.

**A rehearsal.** At `5a00dd5` the soak ran for its 30 minutes with a third of the agents, shards, budgets and Pebble's sizes, on three cores. It passed every row, with **40 bytes an attempt**:
533 MiB in the middle third and 595 in the last. From the seventh minute on only the tombstones grew. In the last eight minutes the read p99 rose from 50 ms to 8 s. The host was slow by then
(the leader's benchmark ran at half its earlier rate), and compaction was level, at 2.1 to 2.4 GB in five minutes.

With fixed names, `db82cce` ran for nine minutes at a fifth of the peak, and the database grew by 60 bytes an attempt. **The row on memory failed**, with 797 MiB in the middle third and 863 in the last.
Memory was still filling until the sixth minute, and stayed between 859 and 865 MiB from then on.

## Both soaks at `e85ec43`

The database's row now passes, at 35 and 22 bytes an attempt. But **both failed the row on memory**: 4,772 MiB in the middle third and 5,028 in the last with a name for each task, and 4,498 and 4,943 with fixed names.
Neither was run again, and the limit is unchanged. An earlier pair, at `a987bc2`, was stopped after a quarter of an hour because the product had changed.

Memory rose until the 23rd minute and then stayed level, under its budget. Our guess is that the cache now takes that long to fill, since it admits a version only on its fifth miss. That is not proved:
the samples do not separate the cache from the rest of the heap. [A smaller run with profiles](bugs/KB18.md#memory-fixed) has since borne it out.

Both clusters had slow samples at the same moments, with a read p99 of up to 447 ms and gaps in accepts of 650 and 820 ms. That points at the host or the disk that they shared, and was not traced.

## Both soaks with a cache that expires

Idle local shards now [leave the cache](bugs/KB18.md#memory-fixed). These are all the runs that followed, in their order, apart from one that filled the tombstones' filter. Other work kept the rest of the machine and its disk busy.

| run | cores | memory in the middle third and the last, MiB | outcome |
|---|---|---|---|
| fixed names | 8 in all, too few | 3,834, 4,075 | **Failed** the rows on load, with 5,790 attempts a second, and on memory. At that pace the heads' chains of deltas were still filling until about the 16th minute |
| a name for each task, at a quarter of the scale, for 18 minutes | 4 | 1,223, 1,287 | **Failed** the row on memory: its middle third begins at the 6th minute. The heap was level from about the 10th |
| a name for each task, `e24ad63` | 9 and 4 | 4,279, 4,461 | Passed every row |
| fixed names, `3127bd5` | 9 and 4 | 3,589, 3,752 | Passed every row |

The last two took 944 and 814 µs an accept, with 9 and 0 needless rejections, and their p99 of reads was 25 s and 23 ms. With fixed names memory was flat but for two steps, at the 10th and the 20th minute. Each followed a sample with a read p99 of about half a second.
Most likely the requests that had piled up raised the heap's peak, and Go kept that memory. So one such stall late in a run can decide the row.

With a name for each task the load fell behind by up to 31 s in minutes 5 to 7, and by 3 to 5 s at about minutes 11, 16 and 21. That was not traced. No request was given up, and the waits are not judged.

## Both soaks at `4a6d553`

They ran side by side, to fit the time that was left, with 13 cores each and one disk. [Faults](earlier-figures.md#pruning) has the table. Both passed every row, and each ran once.

The waits were far worse than in the runs above. The clusters fell behind from the 4th and the 6th minute, and both were at their slowest at about the 7th and the 14th, with 5,900 to 7,200 attempts a second.
That points at something that they shared: the disk, the host, or the memory that six busy cores of tests used too. The same build kept a p99 of 17 ms at that load on a quiet machine, in [runs of 10 s](measurements.md).
We did not run the release beside it, so we cannot say that the fixes played no part. They do cost 8 to 16% more CPU, and 9 cores left little room.

The row on memory passed for a poor reason: the backlog held one node near its budget through the middle third. With a name for each task, the other two were at about 4,150 MiB from the 13th minute to the end.

## The waits are judged
Those two soaks passed every row, and one was 114 s behind its timetable. A whole run's rate hides a backlog that is made up later, and no row looked at the waits.
So each minute must now make 97% of its attempts and keep the promised times, with any delay behind the timetable counted as waiting. The limits were set before the first such run.
A follower is also wiped half way. It must be ready before the load ends, since a rebuild that never ends under load finishes within seconds on an idle cluster.

## An hour on an aged state
**No run has passed yet.** These three were at `ecdbb47`, with a session for each task, 8 virtual cores for the nodes and 3 for the swarm. Builds and tests filled the machine's other 21 cores, and shared its disk.
The limits were those above. The ages are small because a wiped node must copy every tombstone, and there were 35 GB of disk.

| run | outcome |
|---|---|
| 8 minutes at the peak, 6 hours old | **Failed**: 19 s behind. The backlog began a minute before the wipe. The node was ready again in 78 s, and 34 million requests had no violation |
| the peak with bodies of 2 to 16 KB, 10 hours old and cold | **Failed**: 17 s behind within 3 minutes. Stopped after 7, unchecked |
| half the peak on 100,000 shards, 10 hours old and cold | **Failed** on its waits. Stopped after 45 minutes, with the wipe at 30 |

**Eleven of these cores do not carry the peak.** The same load took 4.2 of them in the first half minute, and 8.7 in the fourth minute. The swarm's share rose nearly as much as the nodes', so most of that was the host.
In the second run the swarm's three cores were 97% busy, and the nodes' 85%. We had guessed that smaller bodies would make room, but the cost is in each request. We would give the next try 12 cores and 6.

The third run kept the promised waits in 31 of its 44 whole minutes. A probe beside it timed small syncs, and read the time that the host stole. The soak's table now has both.

| minutes | p99 of reads | at the same time |
|---|---|---|
| 9, 20 | 1.3 and 0.6 s | The disk took 1.2 GB/s for some seconds, where the cluster writes 40 MB/s. Syncs took up to 255 ms |
| 28 to 34 | up to 39 s | The host stole up to 4.2 of the 11 cores. The wipe came when the agents were already 28 s behind |
| 41 to 44 | up to 62 s | Our own mistake: we ran another benchmark on the nodes' cores |

So it says nothing of the waits during a rebuild. That took about four minutes, at 30 MB/s, since [sources with full cores yield](rebuilds.md#speed). Yielding counts wall time, so waits for the disk and for a core slow it more than is meant.

The other rows were worked out from its samples, since a run that is stopped judges none. Its commits on reads from the start were never sent.

| | |
|---|---|
| elections, and requests given up | none |
| the history | 89.5 million requests, with no violation and 261 needless rejections |
| the database and the tombstones, minutes 33 to 44 against 21 to 32 | 3 and 14 bytes an attempt on the two nodes that were not wiped, of 32. Single samples swing by 190 MiB, which would be 69 |
| bodies | 4,623 MiB from minute 11 on |
| memory of the fullest node, mean | 3,947 MiB in minutes 20 to 27, and 4,107 in 35 to 40. The backlogs raised it to 4,643 at most, of 5,632 |

## An hour at a tenth of the peak
This was the first run of an hour to reach its end. It ran at `27f78995` under the limits above, with 4 cores for the nodes, of which they used 1.8, and one for the swarm. Tests and builds overloaded the other 27, and shared the disk.

    go run ./bench/soak --duration 60m --every 60s --memory 1GiB --session-budget 32MiB --history-budget 16MiB --log-budget 128MiB -- --shards 20000 --load 0.1

Its 24.6 million requests had no violation and one needless rejection. There was no election, and the wiped node was ready after 13 s. The commits on reads from the start got the right answers, as did all 58 pruned sessions. Memory rose by 2.6%.
**It failed three rows.**

| row | result | what is known |
|---|---|---|
| the reads' p99, and the commits' | 237 and 503 ms in minute 15. Reads also had 123 ms in minute 16, and 103 in minute 54 | In minute 15 the probe's own sync took 408 ms, and in minute 54 it took 95. In minute 16 the host withheld 260 s of CPU from the machine. That fits, and proves nothing |
| the database | 120 bytes an attempt, of 32 | The record of commits is in the database, and the soak left it the default budget of 4 GiB. So it was still growing, as it is meant to |

The soak now gives the record a small budget, like all else that has one. The row's limit is the same.

Two runs followed with `--record-budget 16MiB`. **Both failed.**

| build | what it shared | result |
|---|---|---|
| `cbef87f3`, 45 minutes | Its cores, with a run of all tests. That was our mistake | The database passed, with 7 bytes an attempt. It failed on the load, on waits of up to 229 s, on elections, and on memory, with 1,046 MiB of 1,024 |
| `884f4ed1`, an hour | The disk, and at times its cores, with builds and tests | 24.7 million requests had no violation, and every row passed but the three on waits. Nine minutes missed a p99, the worst with 1,685 and 3,238 ms. The longest wait was 5.6 s |

In five of those nine minutes the probe's own sync took 119 to 444 ms. The other four are not explained.

A third hour, at `4338bce4`, kept its data in memory, to rule out the shared disk. **It failed the same three rows**, in six of minutes 5 to 12, with a longest wait of 16 s. By our mistake another test had been given its cores from minute 4, and it ended in minute 15.
The last 48 minutes kept every promised wait, the wipe included, and the history had no violation. That points away from the product, and proves nothing. The next run needs a machine to itself.

## An hour on cores of its own
The same command ran at `338a78ff`, with `--record-budget 16MiB` and its data in memory. Nothing else was given its five cores, and tests overloaded the others. **It failed two rows, and kept every promised wait.**

| row | result |
|---|---|
| the worst minute's p99 | 25 ms for reads, of 100, and 112 ms for commits, of 250 |
| the longest wait | 3,720 ms, of 4,000 |
| the history | 24.7 million requests, with no violation. 846 of 1.4 million rejections were needless |
| the wipe, elections, old reads and pruned sessions | ready again in 6 s; none; all right |
| memory | 941 MiB at most, of 1,024. Its mean rose by 2% |
| **the log's files**, and the row that adds uncounted files to them | at most 54 MiB before the last third, and **62 in it**. The limit is 5% more |

The log's files go in steps of 8 MiB. All but four of the 61 samples are 46 or 54. Minutes 49 and 51 have 62, and the last has 46. So that looks like one more file for a moment, and no growth, under a budget of 128 MiB. We did not find out why it stayed.
At this size the row's 5% is less than one file, so the row may be wrong. It was not changed, and the run was not repeated.

We did not trace the needless rejections. A node that is away [causes some](roll-call.md), so the wipe is the likely cause.
