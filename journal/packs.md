# Packs: a commit costs what has changed

## The problem
In scope `session` a read counts until it is replaced, so an agent that keeps its name soon has hundreds. Every commit paid for all of them, four times over.

| what grew with the reads | with 9,000 of them, KB between nodes for each commit |
|---|---|
| The gateway asked replicas for each read's version. | 81 |
| It sent the leader a filter of them. | 37 |
| Whole views were sent. | 27 |
| A view copied every read, and the record encoded every one before it compared them. | none, but 3 MB of garbage |

That is 151 KB in all, against 6.5 with 8 reads. The figures are from six nodes on one machine, with 16 sessions that each rewrite one shard ten times a second.

The case that mattered more was [the fleet](../workloads/fleet.toml): 250,000 sessions of 1,000 reads, which think for 30 s. A record and its label take 150 to 200 bytes, so a gateway would have needed 4 GB for its sessions, and had 108 MB.
Nearly every read and commit missed the cache, and a replica then decoded a thousand reads to answer about one. At 7% of its size that fleet took 158 KB for each attempt and missed every limit.

So there were three questions: where a long session lives, who finds its stale reads, and what the leader is told.

## Where it lives

| option | result |
|---|---|
| A larger cache of plain states | Not built: 4 GB a node, as above. |
| Make replicas quick, with stored pages that can be searched in place | Not built. Each read would still be a call, and each commit a view of 27 KB or more. |
| Packed pages inside `session.State` | Not built. Over forty loops go through all of a state's records, and each would need a case for pages that are packed. One that lacked it could lose a read. |
| **A wrapper that keeps plain reads in a pack beside the state** | Chosen. 33 to 35 bytes a read. |

The rules know nothing of packs. Before an event is applied, the wrapper takes out the reads that the event names. For a reset, a cancellation or anything else that it does not know to be local, it takes out all.
So the wrapper is right if it always has what a plain state has, and a test gives both the same random events and compares them. That found one mistake before it shipped: an offer that has been closed still changes the view of a commit in flight.

A read is packed only if it is its shard's one record, is of the whole, and has no extra. Parts, listings, searches, declared shards and edited texts stay loose, and cost what they did.

A pack is never changed, and making one takes 0.2 ms for 1,000 reads and 2.4 ms for 9,000. That is done while the agent thinks, and once the loose reads have cost commits as much as a new pack would.
A session that goes on reading new shards thus pays about the square root of its size for each commit. Runs of several sizes, as in an LSM tree, would make that the logarithm. I did not build them: a pack is logged again after ten minutes anyway, which at a think of 30 s is twenty commits.

## Who finds the stale reads
At 8,000 writes a second an agent misses 240,000 of them while it thinks. So neither "ask about each read" nor "ask for the writes since" is cheap for one session, and sessions have to share the work.

| option | memory on a gateway | for each commit | result |
|---|---|---|---|
| Ask replicas, as before | none | 9 bytes a read, and a wait | It fails when replicas lag; see below. |
| The leader keeps every session's set, and marks those that a write hits | none, but 2 GB or more on the leader | nothing | Not built. An election would lose it, and one edit of a popular document would mark 250,000 sessions on the ordering goroutine. |
| Gateways follow all writes, and mark the entries that have read them, as [I had proposed](hot-record.md#what-still-grows-with-the-reads) | an index of at least 8 bytes a read | nothing | Not built. The index has to follow every pack, unpack and eviction, and a slip there is a missed read. |
| **Gateways follow all writes into one table, and a commit looks its reads up there** | 21 MB | 25 µs for 1,000 reads, and 211 for 9,000 | Chosen. |

The table wins though it is linear in the reads, since an attempt costs over 1,000 µs on twelve nodes whatever is done here. It has no state for each session but one position.
If there have been fewer writes than the pack has reads, the commit goes through the writes. With 800 of them and 9,000 reads that takes 27 µs.

The table has 32 bits of each shard's ID, in buckets of eight. A shared hash or a full bucket only makes a read loose, and the leader then checks it like any other. That happens to 0.07 reads of 1,000 in a think.

**Where the writes come from.** I first meant to add them to the feed, which has only a node's own partitions. But the leader already lists the recent writes, and tests claims against that very list.
So a gateway asks it, with an operation that has no events, about once in 100 writes. That takes 5 or 6 bytes a write, and needs no case for groups, elections or restores: the answer says from where it is complete.
A pack that was last checked before a gap is not used until replicas have been asked about its reads.

## What the leader is told
The gateway is some milliseconds behind, and the leader must test those writes against the pack. One side has to have both.

| option | result |
|---|---|
| A smaller Bloom filter | Not built. At 14 bits a read it would send one commit in twenty back, and still take 16 KB for 9,000. |
| Claim only that no shard has been written which had long been unchanged | Not built. It needs no state, but any steady trickle of new or cold writes defeats it. |
| **Sorted hashes, which the leader keeps while it has room** | Chosen. A later commit sends an ID, and the indexes of the reads that it has taken out. |

The leader admits packs, and evicts none that is in use. With more sessions than fit, a cache that evicted would miss every time, and each miss costs a round. A session that is not admitted sends its 4 bytes a read.
I first gave that room for 13,000 packs of 1,000 reads. On twelve servers the other sessions' hashes were then 4 or 5 KB of each attempt, all into the leader. It now has up to a fifth of its memory, which holds the fleet.

A binary search took 70 ns for each write. Three guesses by interpolation take 25. With the hashes cold, 100 writes take 8.4 µs, or 7.0 after a prefetch. That is more than the rest of ordering a commit, but 6% of a core at the fleet's rate.
At ten times that rate, with every session long, it would be the leader's limit.

## The record
An entry has the loose reads, and names the earlier entry that has the pack. A replica puts the two together when it is asked, so `why` shows what it did. A view without a pack still logs a delta of bytes, as before.
On a small fleet a session's first accept logged 9 KB, and its later ones 0.4.

**A full record made the log grow.** A baseline had to be in the newest quarter of what the record kept, so that the latest commits would have whole sets. On twelve servers the record had 512 MiB, and that quarter became shorter than a think.
Every commit then logged its pack, which filled the record faster. The log came to about 55 MB a second at half the target's rate, and the cluster collapsed. By arithmetic the default budget was near the same edge.

| option | result |
|---|---|
| Keep each session's pack outside the record's budget | Not built. It is 500 MB or more on each node, and a second copy of every session. |
| Have a replica make the set from the session's present state | Not built. That lacks the versions which have been replaced since. |
| **Never look at the budget, and count the reads whose pack has been dropped** | Chosen. |

So a record that holds less than ten minutes has some sets only in part, and says so. A delta of bytes whose baseline has gone shows no set at all.

## What each step gained

| KB between nodes for each commit | 8 reads | 9,000 |
|---|---|---|
| before | 6.5 | 151 |
| packs, the table of writes, and kept hashes | 6.4 | 35.6 |
| replicas confirm a drafted view | 6.3 | 34.7 |
| the monitor uses the cache too | 6.3, 6.3 | 6.8, 7.0 |

In the last two runs the median commit took 3.6 and 2.2 ms with 8 reads, and 2.5 and 2.1 with 9,000. Between them the old build took 1.9 and 6.8. The CPU was no higher with 9,000 than with 8, where it had been 1.8 times as high, but at so light a load most of that is idling.
The small fleet went from 158 KB for each attempt to 59 and met its limits, together with a change to the roll call.

**My wrong guess** was that the 27 KB of views were second looks, and before that, sessions which the cache had dropped. They were the monitor's. It took a whole view each second of any session near its limit, only to count the reads.

The drafts that I built for that guess stayed, for another reason. A pruned partition, or a leader that has forgotten a session, made the entry useless, and a replica sent the whole session.
Now it says only that the session has had no other event, which it knows without loading it.

## A long think, and an election
The leader used to let sessions and keys go after 30 s, so as not to grow its windows. It now keeps sessions while it has room. Only a decision of a session can use one of its keys, so the window of keys need not reach back further than that.
Followers already kept the window of sessions. An election loses the kept hashes, so each of those sessions [sends its own again](cold-leader.md#what-a-cold-leader-costs).

## What went wrong

- **An idle cluster never came to rest.** Each question about the writes is an entry of the log, and gateways asked four times a second for five minutes. The simulation's budget for an idle log found that. They now ask only if the order has moved.
- **A miss buried the replicas.** On twelve real servers they fell behind, and left versions unknown. Each commit then made a call for each of its reads, with 37,000 goroutines on one node.
  A miss now needs replicas only as of the start of the table, which one that lags can answer. If many checks are sent back all the same, the commit waits for four of them and asks for the rest together.
- **A new leader's answer was taken for a check,** which [shortened a rejection](bugs/lost-hashes-shortened-a-rejection.md).
- **The list of the latest writes was hardly used,** since an assignment read one of its elements after moving them. That erred on the safe side, and only a benchmark showed it.

## In the simulation
Any read may be packed there, the table may have one bucket, and the leader keeps hashes for a second. Two agents keep long sessions over a small library, which others edit while they think and as they commit. Their read sets in the record are compared with what they knew.
Twenty-one plants each miss a write or lose a read in one of the new ways, and each has a test that finds it.
