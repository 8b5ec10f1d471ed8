# The hot record: a commit with no replica and no goroutine

## The problem
A flat prototype of our own design took 370 µs for each accept, where the product took 666. Three rows of the difference were a commit's.

| µs for each accept | product | prototype |
|---|---|---|
| finding what a read has at stake, and a commit's view | 40, or 52 with a name for each task | 33, with the results of reads |
| judging, digest and delta | 47 | 13 |
| Go's scheduler | 52 | 6 |

Each commit left its batch for a goroutine and a round of its own, so at the peak its median was 15 ms where a read's was 5. Three nodes asked their own replicas for each view, and larger clusters kept [copies](views.md).

All figures here are from `bench/compare --quick` at a third of full scale: three nodes on four cores, at load 3.2, with checked histories. The host was shared, and whole runs of one build differed by up to 20%.
So a change is judged by its own functions' share of a `perf` profile, in µs for each accept. Each is from one profile unless two figures are given.

## A commit as a state

| option | result |
|---|---|
| A second, flat path for plain commits, as the prototype has | Not built. Every rule about arrival, keys and turns would be written twice. |
| Each place that may block fails with "would wait", and a goroutine takes that step again | Not built. There are about 25 such places, and each must be safe to repeat from its middle. The queues for turns are not: they note a loss before they hold it. |
| A context that has already ended, so that any wait fails by itself | Not built. Some waits swallow their error, and a submission is sent before its context is looked at. |
| **The loop can be parked at two steps, and calls `GoAlone` before any other wait** | Chosen. Reads already worked so. The commit keeps the goroutine, and the other requests move to a new one, so nothing is unwound. |

The loop became a switch on its next step. Only staging and submitting can park: in the round, for one blob, or for the second trip of a commit without a key. That trip cannot share a round, since it is withheld if its client hangs up.
Most of the places that block already called `beforeWaiting`, to ask for a barrier. Long computing is caught where it is paid for: any bill over that of changing a small shard goes alone.

A forgotten `GoAlone` would stall other requests, and no answer would show it. But a `synctest` clock moves only while every goroutine waits. So each script now serves its commits as a batch would, and fails if the clock has moved under one.

With the roll call off the usual commit too, the median commit at load 1 was 4.4 ms and the median read 3.9. At load 3.2 they were equal, where a commit had taken twice as long. The scheduler's row fell from 51 to 39. I did not time those two changes apart.

In profiles of 20 s with keys and 6 s without, no commit went alone. One without a key still takes two rounds, 8.7 ms at load 1. Any recent answer of the leader would show a majority nearly as well as its barrier does.
I left that, since a commit that came just after a cut would then be sent, which today it is not.

What is left of judging is 50 µs without the view, and is flat: 7 send blobs, 7 add operations to the round, 5 make the delta, 4 the digest, 4 each list the subjects, decide and consult the marks. Nothing else is over 3.
So that row has hardly moved, and is still far from the prototype's 13, which has no blobs and one rule.

A later profile, with a name for each task, had 57 µs in that row and 12 for stakes. Sending blobs took 13, the delta 8, the view 9, a new session's empty past 5, and deciding 3. No function took over 4 by itself, and I found nothing more worth changing.

## The cache of sessions
An entry is a replica's state at some position, and the leader checks it like one. That was so for the copies of large clusters already, so the work was to make them cheaper than a local replica.

| design | stakes and views, in scope `commit` |
|---|---|
| the node's own replica | 30 and 40 |
| the old copies, in Go's maps, on three nodes too ("Try: keep every node's sessions in Go's maps, and apply their events lazily") | 41 and 39 |
| **a flat table whose entries a round prefetches** | 31 and 27 |

**My wrong guess** was that the copies would win as they were. A miss in the processor's cache takes about 250 ns here, and an event had six in a row: three in the map, the entry, and two in its list of events.
A bucket is now one line, with the lock of its five entries, and a round prefetches buckets, entries and lists in three passes. Adding events fell from 15 to 7, passes included.
What is left is mostly `core/session` itself, at 17. The prototype pays 10 for that.

So on three nodes the cache gains little CPU, about 5 µs. It is kept because a commit then takes no replica's lock and never waits for the log to be applied, which is what lets it stay in its batch.

Smaller decisions:

- **Events may be heard in any order.** Results are now decoded by whoever waits for them, so a read's receipt often overtakes the read before it. An event waits until its predecessor has come, and a gap counts only if it is still open 100 ms later.
- **A session with no reads gives its memory back.** Kept whole, one in scope `commit` would take about 7 KB, and the default budget would hold 3,000. It now takes under 1 KB between tasks. I first meant to encode idle states, but that loses what is never stored, such as the signs of a crowd.
- **A first task's entry is dropped 512 tasks later,** unless its session has gone on. By arithmetic, finished tasks would otherwise push a thinking agent out within a second. Dropping it at once would cost a look-up to each agent that writes two files in a row.
- **A replica says that a session is new from its filters,** and applies nothing. Before, the first question about a session made one replica apply and keep it.
- **A node without the partition asks that beside the first read's round.** That read used to ask for its stake afterwards, on a goroutine, and the past came in a second call. Three pairs of runs on six nodes could not show the gain: 883, 949 and 964 µs before, and 963, 856 and 1,058 after. The two calls had been 14 µs of the profile, without their messages.
- **Fetched pasts may fill the cache once in ten seconds.** Sessions that are too large for it then use a replica, and are not fetched again and again.
- **On a miss the local replica is tried as far as it has come,** if it is within 20 ms of the commit's arrival. The leader sends the commit back if that was too early.

Three things needed care once every cluster had the cache. A past does not show a fetch that was recorded twice, so none is used within 70 ms of its coming.
A partition from an early format has lists of keys that a small cluster never trusted, so they prove no key new. And a past from before the first event would miss that this event was placed in a quarantine.
I missed a fourth, which [a test found](bugs/cached-session-missed-spent-keys.md). A review then showed that the third was [only half done](bugs/lagging-replica-skipped-a-quarantine.md).

A reset, a fork or a join still asks the node's own replica where that has every partition. It often comes to another node than the reads did, and an entry that is out of date costs it a round.

## Agents that use a random node
Their entries always have gaps, so each node asks its own replica, and all three apply the session. Stakes and views then take 76 µs, which is about 45 more. The roll call adds more than that, since such a commit asks the nodes of its fetches.

## Long sessions
An agent that keeps its name in scope `session`, and goes on to new shards, soon has hundreds of reads. With the cache its stakes took 148 µs for each accept, its views 47, and checking its versions 99. Most of that is waiting for memory.

| change | result |
|---|---|
| Prefetch the heads of 16 partitions together, and check on the shared goroutine | **Kept.** The check fell from 99 to 57. A hundred reads lie in nearly as many partitions, so prefetching within one had gained nothing. |
| Prefetch the labels for the first three steps of a search among a session's records | 91 before and 82 after, in runs whose other rows differed as much. Taken out. |
| Apply a read's event before its stake only if an earlier one names the same shard | Stakes fell from 137 to 69, and views rose from 57 to 104. The cache's total went from 235 to 230. Taken out. |

### A read set as a difference
Each accept logged all of its session's reads for the record of commits. It now logs a delta from the last whole set that its gateway has logged, which the cache keeps.
On six nodes, 16 sessions each rewrote one shard ten times a second. These are single runs, for each commit, before and after.

| reads | KB between nodes | KB out of the leader | commit p50, ms |
|---|---|---|---|
| 8 | 6.4, 6.5 | 3.1, 3.1 | 3.6, 2.2 |
| 1,000 | 56, 19 | 23, 3.0 | 5.5, 4.0 |
| 9,000 | 490, 151 | 183, 3.1 | 80, 6.0 |

- A delta is from a whole set, and not from the commit before. A chain would be smaller, but one lost link would take all later sets along, and agents that change nodes would have none.
- A whole set is logged again once the deltas have together cost as much. So no session logs over twice what it did.
- The record drops its oldest sets, and a delta goes with its baseline. With a fixed age for baselines, a tight budget would lose the latest commits' sets. So a baseline must also be in the newest quarter of what the node has kept.

### What still grows with the reads
Of those 151 KB, 81 ask replicas for versions, 37 are the filter for the leader, and 27 are views of sessions that the cache had dropped. A view is still a copy of all reads, too, and the set is encoded whole before it is compared.

"Ask only for the writes since the last check" is no cure by itself: at 8,000 writes a second, an agent that thinks for ten seconds has missed more writes than it has reads. The cost falls only if sessions share that work.
So I would have a gateway with long sessions follow the tags of all writes, at about 100 KB a second, and mark the entries that have read them. A view would then have only the marked reads and the written shards, and the leader would keep each session's filter between commits.
An entry has the state in place, and a read's event costs it no copy or scan of the other reads.

[Packs](packs.md) have since done that, with a table in place of the marks. The 27 KB turned out to be the monitor's.

## In the simulation
Hosts get one of three budgets, a finished task is dropped at once, and six events may wait. Each of these plants is found within two seeds: a commit that claims a stale entry to be current, an entry that goes on past a gap, one that takes every key for new, and a stored session that is taken for new.
Every read set there is logged as a difference, and another plant gives a commit its baseline in place of its own.
