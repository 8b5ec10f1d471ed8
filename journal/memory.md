# Touching less memory

Chosen: the heap stays small. A replica's rarely read bodies went through **borrowed buffers**, until [an arena](arena.md) replaced those.

## The problem

A profile taken 12 s into a run had 23 to 27% of all CPU in the kernel, clearing fresh pages. On these virtual machines the host backs a page when it is first touched,
which costs 2 to 3 s a gigabyte. Each node came to touch its whole budget: it cached every body that its page cache also held, let the heap grow to five times
its live size, and claimed twice the data's size in advance. A run of a minute is over before that is paid for.

## Where a replica's bodies are served from

The arithmetic: caching a body of 15 KB costs about 40 µs of first touches, and reading it from the page cache about 8. At the peak a shard outside the busiest tenth is asked for
on one node about as often as it is written, and a cached version that is a delta behind must still be looked up and checked. So most of the cache saved a few microseconds, a few times.

| design | what it is | code |
|---|---|---|
| cache everything | as before | `3862369` |
| **borrow** | A request reads the blob into a buffer from a pool, and gives it back. A version is cached on its fifth miss | `f50a285` |
| map | The cache's bases are slices of mapped segments, whose files are never used again. The trial never unmaps, so it is the best case | `994eea2` |

These are `bench/compare --quick --loads 2 -- --scale 0.3` on a quiet machine. The four clusters of a round ran at once, on 4 cores each, and changed cores between rounds.
That machine keeps its pages once touched, so **first touches were free here**, which is the worst case for borrowing. Its host was busy in the first round.

| design | µs an accept, four rounds | mean | most resident, MB a node |
|---|---|---|---|
| cache everything | 1,240, 1,029, 935, 908 | 1,028 | 1,417 to 1,614 |
| **borrow** | 1,218, 1,044, 985, 924 | 1,043 | 757 to 893 |
| borrow, and cache on the second miss | 1,347, 1,110, 997, 950 | 1,101 | 896 to 1,196 |
| map | 1,203, 1,075, 984, 972 | 1,058 | 782 to 883 |

So borrowing costs 1.5% where memory is free, which is within the noise. Three earlier rounds at half scale were less kind: 968, 999 and 930 µs against 900, 1,030 and 781.
Where memory is not free, on the development machine, clearing pages fell from 8.9% of a profile to 3.6%. Those are single runs at half scale, taken about 22 s after the nodes started, and the second build also had the smaller heap that is described below.
A node's resident memory in those runs fell from 3.3 GB or more to 1.4.

Mapping gains nothing even in its best case, probably because what it saves in copies it spends on faults and on walks of small pages. It would also need a way to know when a file can be unmapped, and a checksum on each answer,
since damage to a file would change a cached body. A borrowed buffer has one owner, so there is nothing to count: forgetting to give it back makes garbage, and no more.

Bodies of other nodes' replicas are still cached at once, because a miss costs a call. So are blobs over 64 KiB, whose readers share one load.

The first version read whatever it lacked on the batch's goroutine, one blob after another, which would be slow with data larger than memory. A batch now takes only what the page cache has (`RWF_NOWAIT`),
and the rest is loaded apart and cached. That was not timed.

## Room for garbage

With borrowing, at half scale, three rounds of three clusters at once:

| `GOGC` | µs an accept | most resident, MB a node |
|---|---|---|
| 75 | 957, 889, 933 | about 1,070 |
| 150 | 947, 889, 986 | about 1,420 |
| 400 | 921, 883, 959 | about 1,960 |

The differences are under 2%, with first touches free. Marking is 0.9% of a profile at Go's default of 100, so the setting was removed. Claiming memory in advance went with it: there is little left to claim.
In three rounds it had seemed to gain something (968, 999 and 930 µs against 1,068, 1,047 and 902 without it and with `GOGC` at 150), by moving first touches to before the measured seconds.

## Huge pages

Eight rounds at a quarter of the scale: 1,116 µs with them and 1,186 without, and lower with them in every round. They stay.

The advice used to be given through one object of the budget's size. Two of 54 nodes in the first runs above had 5,661 MB resident, with a heap of 1 GB: Go clears a whole object if it begins on a page that has been used.
That is over ten seconds of CPU at the start of one node in thirty. The advice now goes through objects of 16 MiB.

## Left as it was

| what | share of a profile | why |
|---|---|---|
| the cache's lookups and upkeep | 1.0% | It holds a fraction of what it did. A table of our own could save half of that |
| listing a body's pieces | 0.45% | |
| the checksum of a version that is built from deltas | 0.35% | It is what catches a delta on the wrong base |
| a borrowed read in all | 7.9% | 3.7 is the read and its checksum, 1.6 the head and its chain, and 1.3 the building. By the first table, caching spends most of that elsewhere |
| the default budget's upper end, 5.5 GiB | | The customer allows 6 GB a node. With a larger `--memory` the cache grows in proportion, as it is needed |

With `--memory 1GiB`, 3 GB of data and 70 s of the closed loop, the largest node had 883 MiB resident at most.

## Wrong guesses

- **"The page cache's own first touches are a large part."** In the one profile that was taken apart, after the shards were loaded, nearly all of the cleared pages were the heap's.
- **"A lower threshold is the safer middle."** Caching on the second miss was the worst of the four: it pays for the misses and for the cache.

## What the flat profile is made of

Half of the CPU is in our own code, spread over 7,800 instructions, of which the busiest hundred have 30%. The runs below were on a busy machine, where µs an accept moves by 20%.
So each is given as samples in user code for each sample in the kernel's TCP, which does the same work in every build. That ratio repeats to about 3%.

| attempt | before | after | |
|---|---|---|---|
| profile-guided optimisation, from the `closed` and `closed-tasks` workloads | 2.45, 2.43 | 2.43, 2.48 | not kept: the time is in waiting for memory, and not in calls |
| the program's text on huge pages, by `mremap` | 2.32, 2.37 | 2.42, 2.48 | not kept |
| frames and borrowed versions made in memory that is used again | 2.32 to 2.45 | 2.22 | kept |

The first two were a build flag and a scratch file, and were not committed. The last is one run, whose build also had the new compaction of the database.
In it `mallocgc` fell from 5.7% of the profile to 4.3%, and marking from 1.1% to 0.8%. It also removed a second way to encode a frame.

About 35 KB of garbage are left for each attempt, on three nodes together. The largest parts are frames as they arrive (17%), events that replicas keep undecoded (11%), and Raft's copies of an entry (12%).
Reusing arriving frames would save about 1% of the CPU. It was not built, since a handler that kept a slice of one would then store another's bytes.

## Room for garbage beside a full arena

At the published scale the shards take 3.1 GB, and a node's live heap is 0.8 GB. The heap was given as much again for garbage, which left the arena 3.2 GB at best, and less as soon as the heap grew.
In one profile after 20 s of load the shards no longer fitted. Rebuilding them took 30 µs for each accept, 22 of that in finding their deltas in the database, while all collections took 8.

Most of such a heap has no pointers, so a heap over 256 MB now gets only half as much again for its part beyond that. This gives the arena 280 MB more. It changes nothing while the arena has room, since the heap may use whatever that leaves.
After 55 s of that load all shards still fitted, with 450 MB to spare.
