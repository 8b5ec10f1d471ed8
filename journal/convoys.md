# How one shard takes thousands of blind writes a second

## The problem

A write is composed on the version before it, and that version is known only after its round of Raft. So one shard took one write in a round: about 370 a second
from 300 writers. The aim was 1,000.

## The options

| option | verdict |
|---|---|
| A queue for each shard in each gateway, and tickets between gateways | Built first (`c5a8e39`). It is fair, but still one write in a round. It stays, for the commits that cannot join a convoy. |
| Replicas apply "append" as an operation | Not built. The leader has no content, so it could check neither a bound nor a size, and a version would have no checksum. |
| Merge waiting commits into one | Not built. Each needs its own position, key and verdict. |
| Send all of a shard's commits to one gateway, which submits chains | Not built. It needs routing, and a new owner when that node dies. |
| **Each gateway submits chains, and the chains take turns by ticket** | Chosen. |

A chain is called a convoy. Each member says "the shard's last write is the member before me". That is named by a random number for one attempt, and not by its key,
since another copy of the same request may have been placed on other content. The leader fills in each delta's base, so neither the log nor the replicas changed.

A rider is judged once, without its write, and one goroutine composes all the writes. That goroutine decides nothing: a write that would break a bound or
a limit goes back to its own commit. So every verdict still comes from the one judge.

## Figures

`bench/oneshard`, with 300 writers over three nodes, all on 8 cores of a machine whose disk was busy with other work. Each run lasts 3 s, and checks the shard's content afterwards.

| accepts a second | queue only | convoys |
|---|---|---|
| adds, 100 bytes | 181, 277, 318 | 13,460, 6,121, 14,842 |
| appends of 100 bytes, from 20 KB | 183, 437, 279 | 2,382, 1,824, 2,429 |
| appends of 20 bytes, from 300 KB | 183, 374, 389 | 2,339, 1,733, 2,374 |
| appends of 20 bytes, from 3 MB | 121, 71, 119 | 314, 148, 254 |

The two builds ran alternately, and differ only in whether a commit may ride. With the queue alone, some commits got 503 in 5 of the 12 runs.
With convoys none did, and the p99 was 45 to 690 ms, or up to 2.7 s at 3 MB.

At first only a commit of one write could ride. With a PUT of another shard beside it, the queue gave 150 to 160 a second on crowded cores, and some commits
ran out of time. Such commits now ride too: 7,611 adds or 3,263 appends a second, in one run each.

## What is left

A shard of 3 MB missed the aim here, since each write copied, hashed and compared all of it. [Drafts](large-shards.md) have ended that.

## Convoys of several shards

Commits with two blind writes, or whose session had read a part, still went one in a round. A team's commits are of that kind, and so is every take of a line after a session's first.
With slow rounds a board of 13 writes a second ran into 503s.

| change | why |
|---|---|
| A member is placed only at the very next position | Its gateway then knows every write since the convoy began, so it claims nothing of a shard that an earlier member wrote. The leader no longer needs to know a convoy's shard, and a ruling gives the convoy's start in place of one base. |
| Riders that share a shard share a convoy | One convoy for a whole gateway would make unrelated shards wait for each other. |
| The convoy works on the waiting commit itself, under a lock | A take's outcome and a part's new answer depend on the content. The commit's own code now makes them, so none is written twice. |
| Shards that a rider has only read in parts ride too | Otherwise each spec that moved would break the chain for all behind it. |
| A node shares the parsed text of a version | It keeps the JSON members that a second walk passes, and indexes the lines after six searches. A convoy asks that text about any line that it has not touched. |
| A CRC is derived also if the length changes | It was half of a take's time at 3 MB. Now only the text before the change is read. Its gain was not timed alone. |

`bench/oneshard` with 300 writers on 2 cores and three nodes on 4, of a machine whose other cores were overloaded. Two alternating runs of 3 s, each with its content checked. Before is `83f9bc3`.

| a second | before | after |
|---|---|---|
| takes, from 300 KB | 160, 173 | 2,616, 2,280 |
| takes, from 3 MB | 44, 49, and some refused | 694, 554 |
| pointers, in 3 MB, which only the shared text helps | 86, 79, and many refused | 11,726, 11,582 |
| appends, from 20 KB | 8,710, 6,957 | 7,769, 6,456 |
| adds, in 3 MB | 1,231, 977 | 1,025, 973 |

Appends lost 7 to 11%. Each write then allocated a whole commit's memory, which it no longer does; that has not been timed.

**A wrong guess** was that a rider which does not fit can simply go by itself. With 20 ms between nodes, ten adds that broke a bound went through their shard's queue at 360 ms each, and four got 503.
Such a rider now goes first in the next convoy. If it does not fit there either, it is judged on that version, and in no queue.

**What is left.** A take from 3 MB moves the rest of the shard, in the gateway and on each replica, and a convoy that loses its race is composed again. A draft with a gap, and replicas that apply a run of deltas in one pass, have not been tried.
Gateways still take turns by ticket, at about two rounds each, so the wait grows with their number.
