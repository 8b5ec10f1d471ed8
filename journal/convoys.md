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

Commits with two blind writes, or whose session has read a part, still go one in a round. A team's commits are of that kind, at about 13 a second.
