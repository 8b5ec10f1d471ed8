# Flat sessions, and commits that allocate nothing

## The problem

[A profile](one-loop.md) of three nodes put about 250 of an accept's 770 µs behind the HTTP edge, where a prototype needs 60. A closer one, of 760 µs, showed no single cause:

| | µs for each accept |
|---|---|
| a commit's view, and listing its subjects | 31 |
| the rest of judging, with the delta and staging | 30 |
| the request's SHA-256 | 14 |
| a fetch's stake | 10 |
| following the log | 58, of which 14 were slices that grew |
| checkpoints | 16 |
| marking and sweeping | 14 |

Allocation was 71 µs over the whole node, and over half of that was here.

## What changed

**A commit has a room** (`e831e0c`). Its view, subjects, targets, judgement, claims, events and delta come from slabs that a later commit uses again.
A slab stands in for `new` and `make`, and never moves what it has handed out. So a commit that is judged five times needs no other code than one that is judged once.
Fixed arrays for the first attempt would have been a second path. A commit that another goroutine may refer to, as in a convoy, leaves its room to the collector.
In a profile of allocations, what is left under a commit is its waits, a blob's staging, and a session that is not in memory. A rejection also allocates its list of names.

**The log is applied in steps** (`19049d0`). Up to 128 events go through each step together, so their misses overlap. Backlogs are blocks of 16 KiB from one pool, where each was a slice that grew by copying.
A head keeps its shard's deltas only if someone is likely to want them: if the arena is nearly full or lacks the shard, if some node has no replica, or once anyone has asked.

**A session's records have no pointers** (`55755a5`). A record is 88 bytes, where it was about 160 and a name. Names lie in one buffer for each session, and what few records have lies in a list beside it.
Nothing there is ever changed, since copies of a record share it, and views point into the names. Both are compacted between two events. The disk format is the same.
A view or a stake skips the ended records when none can matter.

**A request's digest is a keyed hash** (`5e91120`). [An earlier entry](arena.md#smaller-steps) gave that up, because all nodes would have to keep one secret for ever. They need not.
Each process draws a seed, and the 16 bytes of a digest are that seed and a HighwayHash of 64 bits. A replay hashes the request again with the stored seed. No client sees one, so two requests match by chance once in 2^64.

**MCP reads a shard's text once** (`b4d2b9c`). The escaper reports bad UTF-8, so likely text is escaped first, and the answer is made again in base64 if that fails. A read's heading and arguments are no longer allocated.

**A blob is written from the arena.** Frames that arrived were 62% of a node's garbage. A staged blob now goes from the connection's buffer to the arena, and the blob store writes that copy.

## What each gained

`BenchmarkAccept` in `internal/replica` gives µs of one replica for each accept. It had crashed since the arena came. The three builds ran side by side on a busy machine, in each round.

| | apply | view | checkpoint | apply | view | checkpoint |
|---|---|---|---|---|---|---|
| | *scope commit* | | | *a name for each task* | | |
| before | 21.8, 21.1 | 11.0, 10.9 | 4.6, 4.6 | 22.3, 21.9 | 12.5, 12.4 | 16.1, 15.9 |
| the log in steps | 17.4, 17.4 | 11.1, 10.9 | 4.4, 4.5 | 18.1, 16.1 | 13.3, 11.8 | 16.9, 13.9 |
| and flat sessions | 17.4, 16.2 | 10.4, 9.6 | 4.4, 4.2 | 16.4, 16.4 | 12.0, 11.8 | 14.0, 13.9 |

With 7,000 reads in a session, all three were within 5% of each other. `BenchmarkDigest` takes 2.3 µs for 15 KB, against 10.9 with SHA-256.
The commit's room, the MCP changes and the blob's copy were not timed alone.

All but the last change were then put on one base, and run alternately with it: three nodes on 12 quiet cores, a real disk, load 2, and checked histories.

| µs for each accept | before | after |
|---|---|---|
| `closed` | 783, 703, 761 | 713, 672, 717 |
| MCP | 1,105, 1,095, 1,046 | 960, 994, 1,015 |
| every write a rewrite | 1,068, 919, 934 | 917, 894, 871 |

So `closed` gained 31 to 70 µs, where 190 were hoped for. MCP still adds 247 to 322, and rewrites 154 to 222. Both miss their aims, of 80 and 120.

## The tail of rewrites

Those runs also logged each slow step. The commits' p99 with rewrites was 136, 150 and 78 ms before, and 66, 52 and 59 after. It follows the stagings that took over 60 ms: 12,390, 6,088 and 586, and then 610, none and 487.
No commit waited long for admission or for a turn. Two things held the stagings up:

- In the two worst runs the blob store's one writer took 30 to 76 ms for 42 and 15 of its groups, and only one of those had a slow sync. It copies 160 MB a second into the page cache, and a queue builds behind it.
  They were the earliest runs of their build, so first touches of memory may be the cause, and the better tail may not be these changes' doing.
- In three runs a sync stood still once, for 40 to 75 ms, and so did those of all three logs. The nodes share one disk.

## The arena, alone

[It had never been shown alone](arena.md#figures). Two clusters ran at once with a fifth of the shards, on two cores each of a busy machine, and then changed cores.
With an arena of 16 MiB an accept took 1,922 and 1,898 µs. With one that held every shard it took 1,605 and 1,646, which is 15% less. All four histories were checked.
That compares it with today's path for a miss, and not with the borrowed buffers that it replaced. It stays.

## How the rules were kept

The old package stayed as an oracle, with its test, in `55755a5`. Both got the same random events of every kind, with reloads, prunes and skips between them.
After each event their encodings, stakes and floors had to agree, and so did views of random spans. Each event's bytes were wiped after use, and an old view had to stay as it was.
They agreed on two million histories of 20 to 1,500 events, once [a bug of the old code](bugs/cancelled-fetch-loses-parts.md) had been fixed in both. The simulation finds the planted `ended-reads-overlooked` in its first seed.

## Wrong guesses

- **"Pointers are what makes a view slow."** Flat records hardly changed it. A view waits for a dozen cold places in a row: the replica, its bucket, the chain of events, the session, the outcome's page, the tombstones and three filters. The records were only one.
- **"A commit is over when it has been finished."** An offer and a take's fetch use it afterwards. Seven seeds of forty crashed on the take, which is why a room is wiped when it is released.
- **"A buffer on the stack spares the heading its allocation."** The JSON library made it escape, and a read's garbage went from 530 to 1,300 bytes.

## Not built

| idea | why not |
|---|---|
| Keep resting sessions encoded, and unpack one for each use | The rules' code would not change, but an accept uses its session three times, and would pay for both directions each time. |
| Apply every event at once, with no backlog | With a name for each task, all three replicas would hold every session until its checkpoint. |
| Derive a patched body's checksum from the part that moved | Combining two CRCs takes about as long as reading the other 7 KB. |
| Profile-guided optimization | It has been tried [three](memory.md#what-the-flat-profile-is-made-of) [times](cores.md#profile-guided-optimisation-again), with no gain. |

## What is left

The largest gaps are trips to memory that only a batch can overlap. A turn that knew all its commits before it judged any could prefetch their sessions and keys in steps, as the log's follower now does.
Each node also decodes every entry, encodes it as a batch for its own replicas, and decodes that, which is 10 µs. A staged commit takes a barrier on a goroutine of its own.
