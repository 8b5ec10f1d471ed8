# The seeded simulation, and what it found

## The problem

The core had two tests when this began. It needed faults in every order, and a way to see a failure again.
`internal/verify/sim/README.md` says what was built; this says why, and what came of it.

## Plain synctest, or an edited runtime

Plain `testing/synctest` was not built, for three reasons read from its source. A goroutine that waits for a mutex
stops simulated time, so a slow disk under one of Pebble's locks hangs the run. A process cannot be paused or killed,
only closed, and Close is what a crash does not do. And selects, maps and timers are random on purpose, so a seed
would not repeat. Injecting a clock and a scheduler would not reach Pebble or the cache either.

Fifteen small edits to the runtime and package sync, given to the compiler as an overlay, remove all three. The cost
is a second build of the standard library and edits that may need mending with each Go release. Two runs of a seed
give the same log, and a test holds that. Three things went wrong on the way:

- Tracing changed the run, because the logger's mutex drew a random number. Lines are now always formatted.
- With the collector off, Pebble's retry loop (below) allocated for five minutes in eight runs at once. Runs now have
  limits on memory and CPU time.
- A call of `runtime.Gosched` in the product made seeds differ from run to run: the global queue is polled on a count that real time affects.
  The test of one seed did not notice, and a failure was lost that way. A yield now stays on its own queue, and the test takes four seeds.

A seed does not survive a change to the source, even one more mutex. To try a fix on the run that failed, it has to
be made to draw no random numbers before the failure.

## Bugs found

| commit | found by | bug |
|---|---|---|
| 5949ceb | a seed | a node that lacked a blob panicked if it restarted before there was a leader |
| 36ff1a9 | seeds | Pebble retried a failed flush, or a corrupt table, without pause |
| f84a051 | reading, then seeds | a restart left two voters of three for a while; see below |
| 012c5f1 | seeds | Start hung for good on a full disk |
| 64fe38a | a seed | a read recorded twice kept a version that the session never saw, and rejections named it |
| f905de0 | reading | half-copied partitions stayed on disk for ever |
| 761fa7b | reading | members kept a copy of the map for every second that a node was absent |
| 28731af | a seed's log | a clean shutdown lost its last receipts |
| 519abd2 | a seed | a node was ready while its dead seat was still a voter |
| e1163f3 | a seed | members that had a swap of seats in their logs, and did not know it committed, never elected |
| 0ed7fe5 | seeds | Close spun for ever on a full disk |

One more is in `pebbledb/markers.go`: power lost while Pebble opened could leave a marker that named no manifest, and a
sound disk was then set aside as damaged.

## Replacing a seat

The first design (a1729f4) removed a restarted node's seat and then added its new one. In between, one more fault
cost the majority, and a lost disk cost it for good. Of about 210 seeds 13 never became ready, most of them not
examined one by one. A sweep that loses a second node at 26 moments of a restart failed at 10.

| option | why not |
|---|---|
| add first, then remove | four voters, one of them dead: the same gap |
| let one forgetful member of an even group vote | safe, but no help if the second node stays down |
| keep the seat, and recover from a majority of the others | with five, a vote in flight from the old life can elect a second leader |
| joint consensus | the fallback would need both seats running at once |
| **promote the new seat in place of the old, in one entry** | chosen: the sweep passes at all 26 |

Joint consensus for every swap was built later, and lost; see [restarts.md](restarts.md).

## A failed fetch could entitle a write

Seeds 3327 and 4008 at 22eeff4 had a GET that got a 503 and then an accepted write to that shard, against rule 6.
For a while the check excused that, in a fifth of the seeds. [fetches.md](fetches.md) has the fix. A 503 is now never excused.

## Planted bugs

The first 15 in `plants.go` were found, each by seed 51 or before. `one-copy-of-a-blob` escaped 200 seeds at first, because
the other copies arrive a moment later anyway. A fault that fills every disk but one, and then loses that one, finds
it at seed 11. Four show as a cluster that never becomes ready, and not as a wrong answer.

`ignored-withdrawal` escaped 400 seeds, since agents seldom write what they have failed to fetch, and are mostly stale when they do.
An agent that does nothing else, on a shard of its own, finds it at seed 22, and `unannounced-fetch` at seed 10 in place of 104.

## Runs

A seed takes 1.3 to 2.3 s of CPU (four measured). Each row ran on the source as it then stood.

| seeds | first | failed | why |
|---|---|---|---|
| 618 | 1 | 0 | |
| 374 | 2001 | 7 | rule 6, under the stricter record (6, three of them traced); ready too soon (1) |
| 631 | 2001 | 0 | |
| 1,572 | 3001 | 5 | rule 6 (2); Close (2, one of them traced); no election (1) |
| 588 | 5001 | 2 | rule 6 (1); a marker without its manifest (1) |
| 640 | 1 | 1 | a full disk while damaged files were being closed |
| 10,000 at `2e3f98a` | 1 | 6 | the lead handed for ever to a dead voter (5028, 6575, 7854, 9993); a needless rejection from a merge (5337); the simulated agent's own wrong expectation of an append (7898) |
| 10,000 at `0e97ed9` | 1 | 0 | |
| 3,140 at `ff7deb7` | 1 | 0 | |
| 2,462 at `98363ff` | 1001 | 1 | 2194 did not repeat. In its log every node is ready and the map changes five times a second, as when the test asks for ever to remove a node that was lost before it joined. The test now gives up on such a node, and a refused removal makes no new map |
| 2,417 at `a578f52` | 20001 | 0 | |
| 7,635 at `4eda9f7` | 1 | 1 | 6610: old copies on three nodes of four made a majority before the fourth could object, and commits were lost. That is beyond the promises, but a node now waits for word from all that it knows (`e387b33`) |
| 10,000 at `e387b33` | 1 | 2 | 3775: the test gave two of three nodes old disks when the third's log was corrupt, and commits were lost unnoticed. With all three disks faulty that is beyond the promises, so the test now mends corrupt disks first. That change was later taken back, once a damaged log could give up what it knew. 4106, [fixed later](fetches.md#a-read-that-is-recorded-twice): a GET that overlapped a commit of its session was recorded twice, and the commit was rejected for the first record's version. It is safe, but the rejection names a version that nobody saw |
| 4,567 at `0e0004a` | 1, 2001, 4001, 6001, 8001 | 6 | Raft panicked on a record that was damaged after the log had been loaded (4). The simulator's own pause lost what had woken a goroutine, if the collector ran just then (2) |
| 10,000 at `2d12f1f` | 1 | 0 | |
| 10,000 at `4f517fd` | 10001 | 0 | |
| 10,000 at `60e6b95` | 20001 | 0 | |
| 10,000 at `f15b9ca` | 1 | 1 | 7936: a copy of a commit that had got 410 was rightly accepted after a reset, and its agent then predicted an edit from the version before. That edit is now predicted from the history. An independent review agreed, and the seed still fails if a bit of the edit is flipped |
| 10,000 at `260fa71` | 1 | 0 | All 19 planted bugs were found there too, by seed 98 or before |
| 10,000 at `1362548` | 200000 | 0 | |
| 3,000 at `d390113` | 300000 | 0 | All 19 planted bugs were found there too, by seed 222 or before |

An independent review judged three changes to checks to be weaker than what they replaced: the excuse for a failed fetch, the
prediction of an append after a 410, and slow thinkers in a rolling restart. All three were restored, and a second review found each stricter than before,
but for one excuse that was then narrowed to the thinkers.

The simulation found neither the swap of seats with a host that comes back ([restarts.md](restarts.md)) nor the listing that was no
snapshot ([one-log.md](one-log.md)). It now runs two hosts with one number, and finds the first when it is planted. The checker now asks that a page be one snapshot,
and flags the second on real processes, but 60 seeds did not reach it. The simulation calls the gateway directly, so it does not run the poller or the HTTP side of a batch.

## Parallel requests without faults

Only one run in twenty has no faults, and only those are checked strictly. Once agents made parallel commits, 100 seeds were run with faults switched off, and four failed.

- Three were the audit's fault. Replicas differed on the hint that a name is shared, which is not stored and decides nothing. The comparison now leaves that field out.
- Seed 1013 was the product's. A fetch was answered, a commit arrived, a parallel commit retired the old read, and only then came the fetch's receipt. It found nothing to replace, so
  the commit in between was rejected for the old read. A receipt now also shortens reads that have ended since its answer, and such a commit waits for it. The session's model had
  the same gap, since it kept whichever end it was told of first; it now keeps the earliest, as rule 4 says.

Afterwards 200 such seeds passed. A change of the source changes every seed's run, so the case has a test of its own.

## Four of 10,080 at `a987bc2`

| seeds | what was seen | whose fault |
|---|---|---|
| 6350 | With one replica, a partition was gone after a power cut. | **The product's: data loss.** |
| 2917, 9742 | Every node waited for a voter that was gone for good, and asked for a vouch. | The simulation's operator had stopped vouching once the map had replaced that host. It can stay a voter for a moment longer. |
| 9328 | A rejection named a version that the session was never shown. | The checker's. A fetch overlapped the commit, and was answered with a later version. By our reading it had started again, a case that the guarantees had always listed. |

**The lost partition.** Over its budget, the log is cut behind a majority of a partition's present replicas, and a newcomer counts only once it has saved something.
Here the newcomer's first flush took a second, and the cut passed the checkpoint that it was saving. The newcomer followed the log in memory, so it was up to date and the move completed.
The old replica was erased, the power failed, and the only checkpoint left was older than the log. With three replicas the same steps leave the partition on a minority of disks.

| remedy | |
|---|---|
| Hold the cut for a newcomer from the start of its copy | A slow or dead newcomer would then fill the log, which is what the budget is for. |
| **Complete a move only once the newcomer's disk has reached the cut** | It delays a move by a checkpoint, and only while the log is over its budget. |

With that change the seed takes the same course, the newcomer's replica is still left behind the cut, and it is copied again from the old one.

Our first change to the checker was wrong too: it judged the version by the latest overlapping fetch, and so failed seed 9328 with "an acknowledged commit is missing".
At `e85ec43` that was the only failure in the same 10,080 seeds. At `da7c6de` it passes, as do 10,200 new seeds from 20,001. All 36 planted bugs were found at `e85ec43`.
A model's review found both changes to the tests looser than they had to be. They were tightened in `32481b2`, where the first 10,080 seeds all pass.

## What a seed costs

Seeds 1 to 12 took 1.3 to 35 s of CPU, 15 s on average. We expected the checker, compression or checksums to stand out, and none does.
The profile is flat: allocating 11%, collecting 9%, the checker about 5%, Pebble's reads 4% and its compactions 3%. A seed allocates 1.9 GB and walks it seldom, so much of its time is misses of the cache and the TLB.

| CPU seconds for seeds 2, 4, 6 and 11, all variants side by side on a busy machine | run 1 | run 2 | run 3 |
|---|---|---|---|
| as it was | 48.6 | 43.1 | 42.4 |
| the heap on huge pages | 40.6 | 39.6 | 33.3 |
| **that, with no shrinking of stacks and no sampling of allocations** | 42.9 | 37.8 | 31.6 |

All three give the same logs, byte for byte. The last step's gain is within the noise.

## Fresh seeds for release 9

We wanted 10,000 on the final build. That is about 130,000 s of CPU, or over an hour of the whole machine, which had benchmarks to run too.

**We ran 738 on it.**

| the final product code | seeds | first | failed |
|---|---|---|---|
| `bd9f1b0f` | 500 and 238 | 440000 and 440500 | 1: [the simulation's count of wake-ups](bugs/dead-tickers-count-as-wake-ups.md). With that mended, the same run passes |

| earlier builds | seeds | first | failed |
|---|---|---|---|
| `ac23b6fb` | 384 | 400000 | 0 |
| `e4ba0184` | 200 | 401000 | 1: [one old disk lost commits](bugs/deputy-of-a-deputy.md), as it can in release 8 |
| `c35ab71c` | 200 | 401200 | 0 |
| `3746aaca` | 200 | 401400 | 0 |
| `309ab43d`, with `-audit-skips` | 150 | 430000 | 0 |
| `df66a557` | 62 and 65 | 401600 and 430150 | 0 |

The batches of 238, 384, 62 and 65 were interrupted. The seeds that were then running count for nothing, and those are more often long ones.

So few cannot rule out a failure in 1,000, and that is about how often these seeds found the loss.

**Lean seeds.** After that loss we also tried a scratch variant of `df66a557`, with three or four nodes, two plain agents, and a fault every 0.3 to 1.5 s, mostly evictions, partitions and old disks. All 1,234 from 920000 passed.
It was never run with the bug, so we do not know that it would have found it. The exploration in `core/rejoin` found it in 35 s, once it had the right scope.

**Admission.** A node's room for work was too large for a run's few agents. A quarter of the seeds now leave room for only 24 or 96 KB. The first 60 such seeds passed: in all a newcomer waited, and in 51 a wait ran out.

**The log that never came to rest.** One seed had once failed the audit of an idle cluster, and `461ebd81` inferred that trials of relays kept the holders full.
To test that, we took its backoff out again, and ran 56 seeds chosen for it: long, with groups, and with the smallest log. None failed that way, so the cause is still only inferred.
One of them found [another bug](bugs/sweep-walks-by-an-old-map.md).

**What the seeds reach of the new mechanisms**, in 200 seeds of `c35ab71c` or 127 of `df66a557`:

| probe | seeds |
|---|---|
| commit was parked for its roll call | 200 of 200 |
| fork stored as a part; fork packed | 74 and 43 of 200 |
| node of a final fetch spared | 70 of 200 |
| lead passed on | 68 of 200 |
| fork passed over at the gate | 15 of 127 |
| lead passed on for a fault | 11 of 127 |
| leader given up in haste | 10 of 127 |
