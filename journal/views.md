# A commit in one round

## The problem
On 12 nodes a commit asked a replica for its session (0.73 calls an attempt, each with its reply), took a barrier meanwhile, and asked who had moved each
stale read (0.12 more). A rejection then took a second round, and a commit without a key always did. The leader looked up every read of a session, however many.

All timings here are from a shared machine whose other cores were overloaded, and single runs differ by 10% or more. Trust the counts. Loads are
`bench/compare --quick` at `--scale 0.25`, for 6 or 10 s, and no history had a violation.

## A copy of the session at its gateway (`fffa54d`)
The copy is built to be exactly a replica's state at some position. So the sequencer's check did not change: it already had to cope with a replica that is behind.

The first idea was that the leader would remember which gateway owns a session. That does not cover a result which is lost after its event was placed.
Each result now names the session's previous event, and that one test covers another node, a lost result, a cutoff and a new leader.

Keys were the hard part, since outcomes are stored under a hash that does not lead back to the session. Only the last of these was built.

| to prove a key new | why not |
|---|---|
| a filter of all keys, on the leader | Keys are refused for ever, so it grows without bound. |
| the gateway remembers the keys of sessions that began with it | One restart, or one retry on another node, and a long-lived name needs lookups for ever. |
| a filter in the session's record | It is rewritten at each checkpoint, and lost when an empty session is forgotten, though its keys are not. |
| a record for each key, under its session | One more write for each commit on every replica, also where no copy is kept. |
| **a record for each session and checkpoint, with 4 bytes a key** | It never went away (it [now does](soak.md#why-the-database-grew), with a pruned session), and partitions from format 4 or a backup have keys that it lacks. There a commit with a key still asks. |

On 12 nodes, for each attempt, without and with copies:

| agents | calls for a view | calls for pasts | commit p50, ms | read p50, ms | µs an accept |
|---|---|---|---|---|---|
| one name each, scope commit | 0.726, 0.016 | 0, under 0.0005 | 30.2, 13.7 | 19.2, 12.7 | 2,841, 2,368 |
| a name for each task, scope session | 0.752, 0.014 | 0, 0.059 | 23.4, 17.7 | 15.4, 17.4 | 2,662, 2,391 |
| a random node for each request | 0.792, 0.773 | 0, 0.046 | 30.2, 26.3 | 15.7, 13.4 | 2,926, 2,615 |

A commit now waits as long as a read. Agents that wander cost about 1.1 times as much as those that stay, in CPU and in writes to peers (6.4 against 5.8).
Their pasts are seldom fetched, because a session that was just served elsewhere must have three events in a row first.

Socket writes to peers did not fall in these runs (5.66 to 5.80, and 5.72 to 5.83), though about 0.65 of them went. The others rose, and most of those follow timers.

**Three nodes** kept no copies [until later](hot-record.md), since each has every session. Four pairs of runs could not tell the two ways apart, so the one with less memory stays:

| | µs an accept | accepts/s |
|---|---|---|
| the node's own replica | 1,173; 1,149; 1,137; 1,090 | 4,783; 4,965; 4,700; 4,657 |
| a copy as well | 1,329; 1,059; 1,105; 938 | 4,233; 4,098; 4,912; 4,422 |

## A rejection that the leader writes (`28fb6f6`)
The outcome names each stale shard and who moved it, and the window has only hashes. Sending the names with every commit would tax the accepted ones.
So the leader lists its latest writes with both names, and the gateway adds each read's version. The leader rejects only if the session has been idle since the view, which
rules out rule 12. Listings, writes older than the list, and large read sets go the old way. Calls for who moved a read fell from 0.145 an attempt to under 0.0005.

## Large read sets (`28fb6f6`)
The leader cannot do without some description of the set: whatever the gateway has checked, more writes are ordered while the commit travels. But it need not read that description.

| 7,000 reads | the leader's decoding and checking | bytes |
|---|---|---|
| a check for each | 762, 1,274 and 1,303 µs | 133,049 |
| **a Bloom filter, tested with 200 writes** | 3.5, 3.5 and 4.1 µs | 28,064 |

The bytes still grow with the set, and so does the cost of receiving them. A filter that is false by chance gets a new seed, or a busy shard could send it back for ever.

The row `long-memories` of `bench/overload` was run once, with 100 sessions in place of its 1,000, each committing in a loop. The bystanders' p99 for reads and commits fell
from 75 and 80 ms to 25 and 27. The large sessions made 4,909 commits before and 4,306 after. Neither build had an election.

The first version was slower at the gateway than what it replaced: 3.3 ms a commit against 2.1 to 2.7, on an idle node. It looked every shard up, where the old code had a hint
that most were unmoved. That hint fades under load and is no proof. Keeping IDs in the records of a large session, and taking each partition's lock once, brought it to 1.6 to 2.3 ms
against 2.1 to 2.3, and its garbage from 2.5 MB to 1.0. The view is still copied for each commit.

## Commits without a key (`19ac82f`)
No design was found that takes one round, and there is a reason. Suppose that the followers stall just before the commit arrives, and its client then gives up. A leader that has proposed it
cannot take it back: the entry is in the followers' sockets, and commits when they wake. A later entry cannot cancel it, since readers may see the first alone. So the commit must be
held until a majority has answered something that was sent after it arrived, and that is a round. A lease would shorten the exposure without closing it, and would rest on a clock.

What could go was the cost of those rounds. The barrier is an empty operation in the batch's own round, and the commits that it clears share the next, on one goroutine.
If any of their clients has hung up the whole round is withheld, and the others go alone.

On three nodes, agents without keys cost 1,057 and 1,071 µs an accept, and agents with keys 1,137 and 1,090. Their commits' p50 was 14 to 16 ms against 9 to 10.
There is no figure from before the change: that run hung, as a deadlock that `96ef93a` has since removed would make it.

## What the simulation found
Seed 1091 accepted a commit on a stale read, by a fault that was older than this work. A slow creation took the place of the session's own parallel delete, though other sessions had
created and deleted the shard in between. A decision now names the shards where that may have happened (`6746ab1`).

Seven new plants are found, by seed 9 or earlier but for one at 88. Two more were not found in 200 seeds, and have a test in their place: a copy that is not told of a cutoff, and one that starts from a fingerprint.

## What is left
Until a session's past has arrived, its gateway cannot tell that a read replaces nothing, and logs its delivery. With a name for each task that is most reads, as it was before.
