# A round as one buffer

Chosen: **the gateway judges and the leader tests its claims, as before.** A round goes out as one buffer and comes back as one, with no allocation for each operation.
That took about 10 µs off an accept, where the prototype had promised 45. Most of what is left is paid for each round, and not for each operation.
The median read at the peak was decided by the tick, and by nothing beneath it.

## Where the verdict is made

Three nodes took 745 µs for each accept, and the hardware's limit is about 200. Switching layers off one at a time stopped at 445.
So one flat prototype was built with two designs, and they were timed in turn. It is in the commit "Try: a flat prototype that judges in the gateway, or when the log is applied".

| design | |
|---|---|
| judging when the log is applied | A read carries no guess, and a commit only its delta. Every node applies both to one table of shards and sessions, which gives the verdict. |
| **judging in the gateway** | The product's `core/sequencer`, unchanged, with sent sets, followers' windows and the leader's own rejections. |

These runs had three nodes on six cores, at half the benchmark's scale and with a real disk. All 109 histories were checked. Leaving out the claims on shards that were only read gave 151 violations, so the check could fail.

| | µs an accept, load 4 | load 6 | accepts/s, load 6 | on six nodes, µs |
|---|---|---|---|---|
| `7a78ec15` | 625 to 732 | | about 7,100 | 941 to 1,094 |
| when the log is applied | 291 to 326 | 275 to 308 | 12,070 to 13,567 | cannot be sharded |
| **in the gateway** | 347 to 373 | 337 to 370 | 11,580 to 12,617 | 403 to 508 |

Three more pairs under a profiler show where the two differ, in µs an accept:

| | when the log is applied | in the gateway |
|---|---|---|
| agents' sockets and HTTP | 193 | 199 |
| guesses, results and the session's record at the gateway | 0 | 33 |
| judging, claims, digest and delta | 7 | 13 |
| Raft and the sequencer | 16 | 17 |
| followers' windows | 0 | 10 |
| applying the log | 44 | 54 |
| the rest | 50 | 64 |
| in all | 310 | 391 |

We had guessed that the verdict's place was the reason for the product's cost. It is a fifth of the prototype's saving, and the rest is its style and the features that it lacks.
Judging when the log is applied needs every node to hold every shard and session. A cluster could then store only what one node can, or else the product would have two ways to decide a commit. So it lost.
The winner had slow runs with idle cores, of up to 529 µs, which were not explained. No run of either had a fault.

## How the product was measured

Whole runs on this shared machine differ by 15%, which hides any of these changes. So a scratch build changed variants every 250 ms by the wall clock, on all nodes at once, and logged each step of each round on one clock.
It was not committed. Variants that should be equal differ by about 3% in CPU and 8% in their waits. Runs had a third of the benchmark's agents, six cores for the nodes unless said otherwise, and checked histories.

A third of the load still has all of the rounds, so whatever a round costs weighs three times as much here as at full scale.

## Where a round's time goes

These are medians in µs, for three nodes at the peak with a tick of 1 ms, on a quiet disk.

| to the leader | gathering | ordering | to a follower's log | to its writer | write and sync | to the leader, and committing | back | the whole round | from the poll to the answer |
|---|---|---|---|---|---|---|---|---|---|
| 92 | 95 | 13 | 111 | 20 | 370 | 111 | 124 | 1,270 | 1,750 |

A follower's round crosses four sockets, and changes goroutine twice within a process: to the log's writer, and from the connection's reader back to its batch. It had no more before.
With 7 to 16 gateways the verdicts changed goroutine twice more, and the leader now writes those itself. Each crossing costs about 100 µs, so beside the sync there is little to win.

| tick | rounds/s | the round, µs | from the poll to the answer | CPU for each operation, µs |
|---|---|---|---|---|
| 2 ms | 493 | 1,214 | 2,086 | 83 |
| **1 ms** | 901 | 1,271 | 1,751 | 93 |
| 1 ms, and the leader does not gather | 1,782 | 1,698 | 2,235 | 98 |
| 0.5 ms, likewise | 1,862 | 1,822 | 2,179 | 107 |

More rounds are slower, since each waits for the sync of the one before. A tick costs three nodes 0.7 ms of CPU on a quiet host, and twice that on a busy one.

An agent that reads one shard after another waits a whole number of ticks. At the peak the host was 45 to 55% busy, and [the rule](ticks.md#a-short-tick-on-an-idle-host) then chose 3.5 ms. A round often missed the next tick, which made 7 ms.
The tick now stays at 1 ms while **the node's share of the idle cores** is over 1.6. Three nodes on 12 cores have that until the host is 60% busy. Twelve never do, so their CPU does not rise.
With that tick the median read took 3.0 and 3.4 ms in two runs, and the commit 3.2 and 3.9. With the log in memory they took 2.1 to 2.4 and 2.5 to 3.0.

## What each change gained

These are rows of profiles at load 3.2 on four cores, in µs an accept. A row of under 10 µs repeats to about 1.

| change | before | after |
|---|---|---|
| A follower brings its windows up at its tick, and overlaps their lookups. The lookups were 6.5, and are 2.3 to 3.2. But the entries have left the cache by then. | 8.7 | 8.4 |
| It also prefetches each bundle before it parses that. | 8.4 | 5.8 |
| The connection's reader only divides the results among their waiters, who decode them into memory that is used again. The reader then gets to the next waiter sooner. | 7.2 | 7.7 in all, of which 3.8 on the reader |
| A parcel is used again, with its frame, its decoded claims and its verdicts. Settling a read allocates nothing. Allocation in the row: | 9.0 | 5.4 |
| A follower does not repeat its acknowledgement for a new commit index, which leaves the leader two steps of Raft fewer in each round. Steps for Raft's messages, without the windows: | 12.0 | 10.6 |
| The whole row of Raft, the sequencer and submitting, without the cache of sessions | 58 | 49 |

The guess was that garbage and hand-overs made this row. It is mostly waits for memory: a line that another core has written takes 200 to 450 ns here, and every step of a round runs on whichever core is free.

## Tried, and not kept

The first two are in the commit "Try: announcements that wake nobody, and a gathering that a second submission ends". CPU is in µs for each operation, and waits are the round's, in ms.

| idea | nodes | CPU, without / with | median wait | p99 |
|---|---|---|---|---|
| Announcements go on a lane whose receiver looks every 20 ms (`SO_RCVLOWAT`), and the leader's copy rides with the next submission. | 12 | 114.3 / 116.7 | 5.1 / 4.7 | 16.3 / 12.7 |
| | 3 | 109.9 / 105.6 | 1.8 / 1.7 | 8.3 / 8.3 |
| The leader stops gathering at a gateway's second submission, and so needs no timer. It made 40% more rounds. | 12 | 114.3 / 112.6 | 5.1 / 4.9 | 16.3 / 15.4 |
| No query or body wakes a node. It looks for them when it submits, and when verdicts come. That saved 17% of the switches between threads. | 12 | 114.3 / 116.8 | 5.1 / 5.2 | 16.3 / 13.6 |
| A tick of 7 ms in place of 3.5. It also cost a tenth of the accepts. | 12 | 115.9 / 112.8 | 3.3 / 3.4 | 12.8 / 16.6 |
| That, on one core for each node. A gateway needs most of one at full scale, and [this has lost there](round.md#a-share-of-a-crowded-host-lost). | 12 | 112.8 / 104.0 | 3.4 / 3.1 | 16.6 / 14.3 |
| Each node is pinned to two cores of its own. | 3 | 73.6 / 71.5 | 3.3 / 3.3 | 15.1 / 13.8 |
| All threads ask for turns of 100 µs, on four cores. | 3 | 54.6 / 54.6 | 4.4 / 4.6 | 19.4 / 18.6 |
| One more core than the governor gives, since a sync holds one. | 3 | 94.5 / 98.4 | 1.6 / 1.6 | 7.5 / 7.3 |
| At least four cores for each node, on four cores at load 2.2. | 3 | 55.9 / 56.7 | 4.4 / 3.9 | 17.4 / 14.4 |

We had counted a third of all packets as announcements, and three quarters of a gateway's wake-ups as packets. Yet sparing those wake-ups saved no CPU.
Our guess is that nodes which tick together are mostly awake together, so a packet's cost is its send and not its wake-up.

A mistake in the scratch build showed gains and losses that were not there: its window began half a second too early, and charged the end of the seeding to two of the variants. The tables of steps and ticks, the first idea on three nodes and the two rows with a tick of 7 ms are from before that was mended. The others were taken after it.

## What is left on twelve nodes

Without the roll call, an attempt there made 5.6 writes between nodes at a third of the scale: 1.7 for content, 1.3 for its round, 0.9 to witnesses, 0.5 each for the feed and for blobs, 0.4 for Raft and 0.2 for heartbeats.
Halving the ticks saved only 0.3 of 4.2 cores, and an idle cluster takes 0.4. So most of the gap to three nodes is paid for each attempt, and most of that is content that the caches lack.

A node that is no member could look at its timers ten times less often, for about 2%. It was not built, because [the search for slow nodes](slow-nodes.md) counts on the ticks that a node misses.
