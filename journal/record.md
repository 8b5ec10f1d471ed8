# One record of commits

## The problem

A gateway knew what each commit rested on, and threw that away. Finding one agent's writes took 118 s, since every shard's history had to be asked, and it missed the deletions.
A feed, undo and a continuous backup all need the same list: every accepted commit, in order. Keeping it was to cost at most 3% of the CPU,
and one session's 60 commits were to be found among 4.8 million within 2 s.

## Where it lives

Only the last of these was built. The figures for the others are estimates.

| option | for | against |
|---|---|---|
| keep the log longer | It is in order already, and has the deltas | 900 bytes an attempt, where the record needs 190. A read set would have to be worked out by replaying sessions. Only members have it, a wiped one gets none of it back, and with groups it has no payloads |
| derive it from shards' versions | no new bytes | A commit is in pieces on many partitions. Versions are trimmed by when they were replaced, so what is left has holes. No read sets, no keys |
| have each replica work out the read set | nothing more in the log | Replicas skip retired reads without decoding them, and all three would do the work. A slow upload is judged by reads that only its gateway still holds |
| stripes of positions, each on one partition | A consumer asks one node, and merges nothing | A session's commits take a scan of everything, or an index. An event's partition would depend on its ruling |
| **one event, to the session's partition** | The decisions, and so the keys, go there anyway. A session is 1/256 of the record. Checkpoints, copies and moves need no new code | Reading in order merges 256 partitions, and asks a third of a large cluster's nodes |

Contents were left out. They are 1.5 KB an attempt, and the replicas can already give the step from one version to the next.

Read sets have a track of their own. They are over half of the bytes, no search needs them, and one agent with 10,000 reads could otherwise push everyone's commits out of the budget.
Each is stored whole. Storing only what is new since the session's last commit would be much smaller in scope `session`, but a read set would then depend on entries that may have been dropped.

## What it costs

Runs one after the other could not show 3%: the same build took 730 to 821 µs an accept. So two clusters ran at the same time, on 16 cores each, and changed sides after each run.
That was `closed`, for 25 s, on a host that was short of CPU, with no check of the histories. The second build is the same code with the event and its applying left out.

| µs for each attempt | run 1 | 2 | 3 | 4 | mean |
|---|---|---|---|---|---|
| with the record, and without | 819, 802 | 708, 708 | 793, 782 | 754, 741 | **+1.4%** |
| with it and other new features, and `d6c2ca4` | 873, 859 | 836, 825 | 642, 633 | 752, 752 | +1.2% |

For each accept the means are +2.2% and +1.9%, and the worst runs +3.8% and +5.8%, since the share of rejections differs between two clusters.
In a profile, the record's own functions take 0.6%. The log's follower appends under the lock that it takes for sessions' events anyway.

| bytes that a node writes for each attempt | `d6c2ca4` | with the record |
|---|---|---|
| the log | 1,185 | 1,328 |
| the database's flushes | 603 | 715 |
| its compactions | 169 | 210 |

That is **300 bytes more, or 9%**. It is one run side by side, at only 590 attempts a second on busy cores. [The target of 3.5 KB](write-once.md) is now further off.
A commit with 1,000 reads sends the leader 9.4 KB, where it sent 4.3. Read sets of over 64 KiB are charged to their session like long rejections.

## Searching

`BenchmarkSearchOfTenMinutesAtThePeak` has 4.8 million commits in a database whose files are in memory. Each takes 190 bytes of the budget and 136 of the disk. A search uses one core.

| | sheets of 4 KiB (`32d2e173`) | read ahead (`ec0d0ffe`) | sheets of 32 KiB | joined when saved (`f77ef131`) |
|---|---|---|---|---|
| one session's 60 | 6 ms | 6 ms | 4 ms | **4 ms** |
| 60 under a prefix | 6.1 s | 2.3 s | 1.4 s | 1.7 s |
| 60 of a holder's sessions | 6.2 s | 2.1 s | 1.0 s | 1.1 s |
| one position, whose session is not known | 11 ms | 14 ms | 15 ms | 15 ms |
| the position of a time | 11 ms | 11 ms | 6 ms | 6 ms |
| a minute's commits, 10,000 to a page | 1.1 s | 1.3 s | 0.8 s | 1.0 s |
| the same, 1,000 to a page | 4.5 s | 4.9 s | 4.0 s | 4.1 s |

The guess was that a seek on an open iterator takes 2 to 5 µs. It took over 20, since every file of level 0 is searched, and reading a sheet took only 5.
But large sheets are bad at the present, where each look reads a sheet from its start: with ten consumers that was 1.7% of all CPU at 4 KiB.
So they are 1 KiB in memory, and a checkpoint joins them. The gain from 4 KiB to 1 was not measured.

A page from the past costs 9 ms however short it is, for one sheet of each partition. That is still 15 times the peak's rate with the default page.
A filter of names for each sheet would make a search by prefix many times quicker, and was not built.

## Waiting

At first each query that waited looked again whenever the log had grown, up to 20 times a second. At the peak the log always grows, so a thousand agents that each wait for their own folder
would have made 20,000 looks a second, each at all partitions. Now one lookout follows the record for all of a node's queries (`b9d98ab7`).

## The disk was 2.5 times the budget

A store took 8,000 commits a second of simulated time, of random bytes, with a budget of 1 GiB.

| | on disk, once level |
|---|---|
| sheets are deleted | 2,360 to 2,690 MiB |
| and their range is compacted after each eighth of the budget (`5f08794b`) | 1,190 to 1,360 MiB |

A deletion frees nothing until it has sunk to the level of its key. The compaction rewrites only keys: Pebble's figure for write amplification went from 3.009 to 3.014. Real entries compress to 72%, so they fit the budget.

## The simulation

Consumers follow the record through random nodes under all faults. Each write must follow the one before it, each recorded read must have been current, and every accepted commit and key in the history must be there.
Nine planted bugs are found. One, a trim that leaves the horizon in place, was found by one seed in six at first, and then by none in 40, since it needs a consumer that is behind. The final audit now reads the whole record again.
