# Whole bodies outside the heap

Chosen: an **arena** (`internal/storage/arena`, from `d2e4f18`) that holds one whole version of each shard, and that the log's follower keeps current.
It replaced the cache of pieces and the [borrowed buffers](memory.md), which are last in `51277eb`.

## The problem

A read of a local shard took its replica's lock twice, a `pread`, a checksum of the blob, its deltas, and a checksum of the result. That was 12.4% of a profile of `closed`,
for bytes that the node had seen when they were written. A prototype with no budget, which reused memory after a second, had saved 138 µs of 860 for each accept before its upkeep.

[An earlier trial](memory.md#where-a-replicas-bodies-are-served-from) had found that caching everything saves nothing. But that cache was filled by reads. Most shards are written about as often as one node reads them,
so the cached version was mostly behind, and the read paid for the replica after all. What differs now is that writes update it.

## The least that it can cost

An accept has about 9.4 reads, 1.2 bases and 3 updates. A lookup is two waits for memory, 0.6 µs. An update moves half a body and checksums all of it, about 2.5 µs from cold memory.
That comes to 14 µs. The profile has about 3% for all of it, which is 20 µs of 650.

## Options

Only the chosen ones were built. The others were settled by arithmetic or by a failure that they would have.

| question | chosen | not chosen |
|---|---|---|
| Who applies a delta? | The follower, before it says how far it has come. A read that waits for a position then finds its version there | The next reader. It does half the copying, but each cold read needs the replica's lock and head again |
| In what form? | Whole, and changed in place unless someone is reading it. An append is made in place even then | A base and a list of edits, as before. Every layer above had to know of pieces, and MCP and diffs joined them again |
| Where does the follower get a blob? | From a copy that is made as the blob arrives. A copy that no revision names is given up within 2 s | A `pread` when its revision is applied. The slowest replica has not synced it by then, and the follower would wait for a disk |
| When is memory reused? | After its last reader's release | After some time. A paused process or a slow client would send another shard's bytes |
| How is a lookup guarded? | A mutex in the same cache line as its 7 slots | No lock. A chunk's head can become part of another body, so a late increment would corrupt that |
| How is memory cut up? | Free lists by size, and free neighbours merge | Slabs, which keep their size when the shards' sizes change |
| What is evicted? | A hand goes through the addresses, and spares what has been read since it last came by | A queue by recency. It frees scattered chunks, and a body of 4 MiB needs neighbours |
| Does the table say which version is current? | No. It gives a guess and a position, and the leader checks those like any other | Yes, as in the prototype. It saves nothing, since the window nearly always reaches the guess, and a replica that is copied afresh would make it wrong |
| What does a slow client hold? | Its own chunk. Once readers hold a quarter of the arena, further answers get a copy in the heap | A copy when its socket fills. The write has the slices by then |

The memory is cut into regions of 32 MiB, and the last one closes when the heap needs room. Free pages around a pinned chunk go back at once, so a slow client cannot keep a node over its budget.
The heap is promised twice its live size. That reserve falls slowly, since a region that closes takes busy shards with it.

Writes and the loading after a start use only spare room, unless the shard is being read. So a bulk import does not displace what agents read.

## Figures

Three nodes on 12 cores at saturation, in µs for each accept, alternately with `51277eb`. The host was busy, and the runs differ by more than the change.

| | before | after |
|---|---|---|
| `closed` | 1,172, 993, 962 | 998, 842, 988 |
| every write a rewrite | 1,313, 1,175, 1,187 | 1,653, 1,301, 1,197 |

Two more trials of `closed`, at a fifth of the scale on a crowded machine, disagree with each other. So the gain in total CPU has yet to be shown on a quiet one.

| | before | after |
|---|---|---|
| one after the other on 7 cores, while the machine's load tripled | 725, 781, 1,013 | 993, 919, 1,243 |
| both at once on the same 14 cores, so under the same noise | 1,210, 1,242, 1,302 | 1,187, 1,106, 1,025 |

With `--memory 400MiB`, 600 MB of shards and the blobs dropped from the page cache twice a second, one run each took 1,677 µs before and 1,715 after.
The reads' p99 was 28.5 and 23.9 ms, and no node had over 321 MiB resident. So where the shards do not fit, the arena gains no CPU.

With 200,000 shards, about 3 GB, the arena had taken 2,976 MiB, with 2,961 in use, and 3,008 MiB after every write had become a rewrite. A node's resident memory rose from 2.2 to 5.0 GB, in a budget of 5.5 GiB.

Shares of a profile, in percent, from one run each on a busy machine. They repeat far better there than µs do.

| | before, 3 nodes | after | before, 12 nodes | after |
|---|---|---|---|---|
| `pread` and its checksum | 6.7 | 0 | 2.3 | 0 |
| finding, building and caching versions | 5.7 | 1.2 to 1.5 | 5.5 | at most 5.1, with the calls' own cost |
| the follower's updates, and copying blobs as they arrive | | 1.5 to 1.9 | | 0.8 |

## Smaller steps

| change | alone | |
|---|---|---|
| A delta's anchor is sought at every 25th byte, through a table of its words (`0268dc8`) | a failed delta 20.0 → 4.2 µs, 5 edits 5.8 → 3.5, 50 edits 43 → 29; one edit is unchanged | `bytes.Index` stops at each occurrence of the first letter |
| A lookup's line is prefetched when the shard's ID is known | the table's share 0.69 → 0.5% | The chunk's head still waits. A batch that knew all its IDs first could hide both |
| A peer that lacks a shard's chain is sent the body from the arena | the 2.3% of `pread` on 12 nodes | |
| A read that misses tries its blob before its round, with `RWF_NOWAIT` | not timed alone | That starts the disk, so a batch's misses are read together while Raft works |
| XXH3 in place of CRC-32C for large frames | 0.25 against 0.75 µs for 15 KB; not kept | The profile blamed the checksum for 7 µs of a rewrite, but that was probably the wait for cold memory |
| Another hash for a request's digest | not tried | SHA-256 takes 11.7 µs for 15 KB, which is 2% and now the largest cost of a body. A keyed hash needs a secret that all nodes keep for ever |

## What a rewrite still costs

These are the extra µs for each accept when every write is a rewrite, from two profiles of one cluster on a busy machine, where `closed` took 1,180 and the rewrites 1,380.

| | µs |
|---|---|
| the blob store: its `write`, checksum and copy, on three nodes | 49 |
| two sends and receives between nodes, with their frames | 61 |
| staging: calls, a ticker, a goroutine of its own and its barrier | 25 |
| trimming history | 18 |
| the failed delta | 8 |
| the arena | 8 |
| collection and scheduling | 14 |

No one of them is far from its own limit. The next step would be to stage a batch's blobs together, without a goroutine for each.

## Wrong guesses

- **"The newest version is the one to keep."** It is, but on a busy shard the arena has passed a read's version by the time that the read is answered. A read of 3 MB then went back to the blob and up to 1,024 deltas.
  A read now builds on the version that it pinned for its guess (`6389ccb`).
- **"The follower can treat a deletion like any write."** Each left 128 bytes, so a folder of tasks would have filled the arena within hours.
- **"Loading after a start may list the shards from the database."** Each lookup loads a head, and ten million of those are far over their budget. It now takes only the shards whose heads are in memory.

## How it is checked

Tests and the simulation overwrite freed memory, and two seeds in three have an arena of 16 or 128 KiB. An idle node must hold no pins. Three planted bugs are each found within three seeds:
a read that releases before it answers, a chunk that is freed under its reader, and a delta that is applied under one.

## Touching memory ahead

A gateway of a large cluster fills its arena for minutes, and the first touch of each huge page came under the arena's lock. On this virtual machine that takes up to 10 ms, unless the host has the page at hand.
An arena that opens a region now has another goroutine touch the next. This saves no CPU, and takes up to 32 MB before they are counted.

A scratch test stored 11,500 bodies of 15 KB at about 50 MB/s, three times each in turn. Before, 86, 0 and 74 of them took over a millisecond, and the longest 9.7 ms. Afterwards none did, and the longest took 0.1 ms.
One [run of twelve nodes](mirror.md#where-it-stands) followed.
