# Scaling out, on separate machines

Later runs are in [few-servers](few-servers.md) and [many-servers](many-servers.md), and the last of these [at the end](#up-to-99-servers). The first aims were the customer's peak on six 4-core servers within 25 and 50 ms; ten times it on about 60, keeping 70% of the accepts
per core; one run on close to 1,000 machines. **All three were missed.** No promise was found broken.
[Sizing](../docs/performance.md#sizing) describes the machines and has the current figures.

Every figure here is from a single short run, on shared hosts. Two runs of one binary gave a read p99 of 86 and 166 ms, so
only large differences mean anything. Waits are read p50 / p99 and commit p50 / p99, in ms. "Cores" are the server
processes' and then the whole machines', tunnel included. Unless marked, the build is `5361fe1` with `60a74d0`. The [second](#second-round-fewer-calls) and [third](#third-round-why-a-restart-hurt) rounds are at the end.

## Getting machines

A first request for 10 was refused. Of 9 added later one failed to start, and of 145 more, 35 did. That left 49 servers, not 60.
Of the last 837, 624 started, over 16 minutes, so the largest run had 749 machines.
Ten minutes were lost to a script that waited for a machine which had never started.

## The floor, and the network

| run | attempts/s | waits | lesson |
|---|---|---|---|
| floor, 3 servers, 3 agent machines | 3,980 of 8,000 | 614 / 12,205, 894 / 13,475 | the network, not the cores, ends it: 450 MB/s in all |
| floor, 6 servers, 11 agent machines | not merged | | spoilt: the script stopped the servers a second early |
| floor, 6 servers, 13 agent machines | 7,995 | 2.2 / 7.3, 2.4 / 7.9 | 4.8 and 12.7 cores: the tunnel costs more than the server |

Plain downloads between pairs of machines ran at 45 to 244 MB/s. The plan for three servers ended there.

## Six servers

| run | attempts/s | waits | cores |
|---|---|---|---|
| peak, caches cold | 6,994 | 3,175 / 7,010, 3,505 / 7,439 | 8.6, 15.1 |
| peak, again | 7,592 | 397 / 3,175, 651 / 3,505 | 8.7, 15.3 |
| peak, no agents on the leader | about 7,900 | each second's p99 0.8 to 1.6 s for reads | 8.5, 16.1 |
| half | 3,997 | 27 / 63, 32 / 107 | 6.5, 13.4 |
| half, just restarted, CUBIC between nodes | 4,088 | 44 / 1,156, 85 / 1,619 | 7.4, 14.0 |
| half, just restarted, one-way connections (`5361fe1`) | 4,087 | 77 / 1,068, 160 / 1,467 | 8.3, 14.9 |
| half, one-way connections, warm | 3,993 | 29 / 86, 34 / 211 | lost |
| the same | 3,997 | 48 / 166, 64 / 484 | lost |

The machines were never above three of four cores, yet fell behind: TCP's own estimate of the round trip between servers
was 6 to 18 ms at the peak, since Raft's packets queue in the tunnel behind 170 MB/s of bodies.

The last two rows were meant to try a 2 ms pause between writes on the Query and Bulk lanes. The script failed to stop the
old process, so they measured that twice, and **pacing the lanes remains untried**. It could help only up to about a dozen
nodes: at 24 a link carries a lookup every 5 ms or so. The guess that BBR's pacing was behind the waits was not borne out, nor ruled out.

## More servers

| servers | run | attempts/s | waits | cores | check |
|---|---|---|---|---|---|
| 6, then 12 | peak, after all lost power; six join at 20 s | 3,900, then 10,600 | up to 35 s behind | | 4.1 million requests, clean |
| 12 | peak | 8,003 | 24 / 131, 38 / 319 | 12.7, 26.7 | |
| 12 | half | 4,008 | 15 / 50, 19 / 75 | 9.5, 20.4 | |
| 12 | peak, with every fault | 7,097 | 23 / 14,878, 37 / 15,479 | | 9.1 million, clean |
| 11, then 12 | peak, a lost host replaced | 8,013 | 29 / 273, 61 / 474 | | 1.8 million, clean |
| 24 | 2 × | 15,040 | 1,753 / 9,069, 2,054 / 9,435 | 32.3, 63.1 | |
| 24 | 1.5 × | 11,990 | 35 / 1,203, 74 / 1,467 | 23.3, 54.2 | 2.4 million, clean |
| 49 | 3 ×, members with `5423eff` | 23,947 | 50 / 4,908, 148 / 5,209 | 52.4, 120.1 | |
| 49 | 4 ×, likewise | 28,287 | 763 / 7,010, 1,047 / 7,294 | 58.6, 128.3 | 6.1 million; see below |
| 49 | 4 ×, `01999af`, caches cold, 295 agent machines | 29,404 | 4,908 / 14,586, 5,209 / 14,878 | 57.6, 130.5 | 11.5 million, clean |
| 49 | 3 ×, `01999af`, the leader loses power | 23,932 | 38 / 842, 85 / 1,090 | 49.0, 114.0 without the leader | 13.5 million, clean |
| 49 | 3 ×, `01999af`, 700 agent machines, the leader destroyed | 23,871 | 35 / 602, 71 / 826 | 45.4, 116.1 without the leader | 14.6 million, clean |

Sizes between 6 and 12 were not tried. The 12 and the 24 ran side by side on different machines. From 24 on the agents were on about 75 one-core machines, unless marked. These
made the tail: at 3 × the p99 of a read ranged from 262 ms to 10 s by the agents' machine, and was lowest on the two with four cores.
But four times as many did not raise the rate. The run in which the leader loses power was meant to have over 400; it had 68, as the rest were not ready in time.

### Faults on twelve

Twelve servers at the peak, in one run of 138 seconds. Its 9.1 million requests were checked: no violation, none given up.
Before the first fault, each second's p99 was 42 to 99 ms for reads and 85 to 257 ms for commits.

| fault | the worst second's p99, read / commit | notes |
|---|---|---|
| the leader loses power, and returns | 430 / 664 ms | no errors |
| a gateway is cut off for 8 s | 5.4 / 5.6 s | its own agents wait out their 5 s timeout, and then move |
| a member cannot send for 5 s; then another cannot receive | 346 / 567 ms | no errors |
| a disk is held to 20 operations a second | 211 / 578 ms | no errors |
| six clocks jump an hour, some forward and some back | 242 / 447 ms | no errors |
| a gateway is destroyed | 5.1 / 5.2 s | as when cut off. Its partitions were rebuilt on the others, with p99 at 2 to 4 s |
| all lose power | | accepts resume about 3 s after the processes start, at a third to two thirds of the rate while caches fill |
| a new host takes the lost one's number (a second run, also checked) | 590 / 794 ms | it had its share within 25 s |

The targets under faults, 100 and 250 ms, were missed. On 49 servers at three times the peak, the leader's loss of power stopped
accepts for 270 ms, and no request failed.

### A check that failed

The history at 4 × had 1,219 violations of real-time order, with clocks declared good to 50 ms. All ten that were printed had
their last request from one machine. Clocks were then measured against that machine's, by the quickest of 12 round trips:
it was 50 to 151 ms ahead of every other. With each file moved by its measured offset, and the bound **tightened** to 15 ms,
1,615 violations were left, since one machine had been missed. With that one measured too, there were none.
Later runs set the clocks first. Do not take a provider's word for `--clock-uncertainty`.

## What was changed

| change | how we knew | result |
|---|---|---|
| A member sorts each batch by partition once, and no longer decodes it for each subscriber (`0db54ab`) | by reading: 57 subscribers would each cost a pass over every event | not compared with the old code. With 21 subscribers at 2 ×, a follower spent 0.06 cores on reading the feed |
| Nodes pull from followers, not the leader, and ask a second member after 25 to 50 ms (`0db54ab`) | likewise; and with two sources a silent one would have stalled half of the nodes for 350 ms | cutting a member off gave no errors |
| One connection carries a lane both ways, with raw system calls (`60a74d0`) | by reasoning: TCP acknowledged each call and answer with a packet of its own | **not proved**: 7.4 against 8.3 cores in one pair of runs, which also differed in congestion control |
| The sequencer's windows are flat tables, not Go maps (`5423eff`) | the leader's profile at 2 ×: map lookups were 42% of its goroutine | ordering fell from 16.1 µs an attempt to 9.9 and 9.4, at higher loads. On a busy machine the benchmark could not tell: 188, 353 and 196 thousand commits/s before, 254, 232 and 229 after |

## What bent the curve

- **A packet for every lookup.** For each request that it serves, a gateway among 6 sends and receives about 2 of the tunnel's packets, and among 24 or 49 about 5.
  CPU per accept goes from 1,290 to 2,490 µs and then stays, and the tunnel's share grows with it. Sending each agent to the
  node that holds its session would save one call a commit, but the reads' calls can only be saved by larger caches.
- **A high fixed cost.** Twelve servers use 9.5 cores at half the peak and 12.7 at the whole: most goes to waking up for small frames.
- **New memory is dear on these machines.** While a gateway's heap was still growing, 30% of its profile was in copying and
  clearing memory, probably from first touches. Short runs overstate the steady cost.
- **A cache miss is fetched before the read's round of Raft,** not beside it. That is a round trip that could be saved.

At 3 ×, TCP's median round trip was 11 ms between gateways, 14 ms to agents, and 4 to 6 ms at the leader; a read spent 28 ms in its
gateway and a commit 44. No server was short of cores, and the leader's goroutine was 55% busy at 4 ×. So the rate probably ends
at 30,000 attempts/s because of the tunnel. One of its threads on the leader's machine was 90% busy at 3 ×, which
would make the one leader the limit on this network before its own CPU is. That was not tested further.

## Second round: fewer calls

After batches had halved the CPU on three nodes, 12 on one machine still cost twice as much an accept. A miss left its batch, and made a call
before or after its round of Raft; every call and answer took a packet. Three things were changed. Nothing that was built lost, so there is no losing commit.

| change | commit |
|---|---|
| A batch asks each source once for all that it lacks or has not confirmed lately, beside its round. It only warms the cache, so no promise rests on it | `cd1bfcc` |
| A node picks among replicas by its own ID, not the partition's number. Six nodes are two groups of three, so each has one source where it had three | `cd1bfcc` |
| Under load the Query lane is written at most every 3 ms. The ledger does not wait | `40de593` |

A miss has no guess, so it is submitted as "version 0 at position 0". If the window has forgotten the shard that costs a second round,
where a fetch and one round used to do. That case is tested, but was not timed.

Not built: answering queries in the transport's reader, since a replica's lock or disk would then hold up the ledger and the feed.
Nor a new placement. `up` already makes disjoint groups of three for 6, 12 and 24 nodes, but nodes that join one by one do not: 31 sets of replicas at 12, and 120 at 24.

### On one machine: no gain in CPU could be shown

All nodes shared four cores of a busy machine, so the load was scaled down. Runs of 8 s, old (`98363ff`) and new in turn.

| nodes, load | build | µs an accept | packets/s between nodes | read p99, ms | commit p99, ms |
|---|---|---|---|---|---|
| 3, half | old | 799, 611, 721 | 3,964, 4,026, 3,789 | 27, 16, 38 | 35, 21, 54 |
| | new | 644, 693, 656 | 3,900, 3,974, 3,927 | 20, 24, 23 | 24, 30, 31 |
| 6, half | old | 1,135, 1,103, 1,040 | 15,351, 15,621, 15,045 | 29, 31, 38 | 46, 47, 66 |
| | new | 1,121, 969, 1,098 | 8,803, 9,641, 9,604 | 33, 21, 32 | 64, 40, 56 |
| 12, a quarter | old | 2,138, 1,760, 2,200 | 22,125, 23,485, 22,754 | 42, 22, 27 | 68, 33, 43 |
| | new | 1,993, 1,826, 2,043 | 12,893 (overloaded), 21,855, 20,499 | 705, 20, 26 | 930, 38, 48 |

Six nodes send 39% fewer packets. The guess that lookups were most of the cost was wrong at this load: on 12 nodes about 13,000 packets a second
do not depend on it. Each node sends 300 submissions, 200 ledgers and 160 requests for the feed. Polling every 6 ms and not 3 cut the packets
to 17,700, with no gain in CPU and longer waits. **The target of 1.5 times the CPU of three nodes is still missed, as far as is known:** the full peak on 12 and 24 nodes was not run again.

### On six machines

Three requests for machines failed (22, 18 and 3 of them), which left 20 minutes for these runs. Sizes other than six were not tried.
The table is from one running cluster, whose binary could switch the prefetch and the pacing; the choice of sources was always on.
Its runs are 10 s each, in the order off, prefetch, both, both, prefetch, off, prefetch, off, both, while caches were still warming. All kept the rate.

| | µs an accept | machines' cores | read p50 | read p99 | commit p50 | commit p99 |
|---|---|---|---|---|---|---|
| both off | 832, 728, 835 | 13.4, 12.8, 13.9 | 28, 23, 27 | 207, 88, 262 | 39, 29, 35 | 405, 257, 456 |
| prefetch | 759, 731, 751 | 13.0, 12.6, 13.2 | 23, 23, 23 | 90, 74, 80 | 29, 28, 27 | 273, 233, 257 |
| prefetch and pacing | 739, 808, 769 | 12.4, 13.3, 12.6 | 22, 25, 22 | 45, 90, 62 | 30, 35, 30 | 131, 273, 207 |
| both, with the leader's pace at 3 ms | 734 | 12.6 | 19 | 68 | 26 | 207 |

So six servers now keep the rate mostly thanks to the earlier work on three nodes. The prefetch shortens the tail.
Pacing is **not proved**: it costs commits 2 ms or more at the median, and was kept for its packets, which this network charges for.

Cold caches are the weakness. After all six restarted, the slowest agents were 17 s behind after 40 s, and 26 s after 70. The old build, restarted
later on the same data, was 15 s behind after 40 s, so the prefetch neither causes nor cures that. The script stopped that run's servers before its agents had finished;
only its timeline counts. An earlier run was lost to a start time that had passed. The floor's CPU lacks one server, whose power loss had ended the script's file server.

The run with faults, below, was the first on separate machines with [ledgers](fetches.md), and had no `unread_target`.
Clocks drifted by up to 16 ms in seven minutes, so they were set just before it, declared good to 15 ms, and found within 7.5 ms after.

### Faults on six

One run of 160 seconds at the peak, begun in that state. Its 11.4 million requests were checked: **no violation**, none given up,
and no `unread_target`. Of 141,184 rejections, 102 were needless. It made 7,576 attempts/s of 8,000, and the longest gap in accepts was 280 ms.

| second | fault | failed tries | how far behind the slowest agents then were |
|---|---|---|---|
| 19 | the leader loses power, and starts again 5 s later | 882 | 8 s |
| 54 | a node is cut off from all for 8 s | 833 | 10 s |
| 82 | another cannot send to the other nodes for 8 s | 1,666 | 16 s |
| 109 | a node is destroyed, and 6 s later a new host takes its number | 833 | 34 s at the end, and growing |

The new host had its share of partitions when the run was over, but took no agents, who did not know its address.
The targets under faults, 100 and 250 ms, were **missed** by far.

## Third round: why a restart hurt

Nobody knew why six servers fell behind after a restart. This time the build had a histogram for each step, written every second, and each machine
recorded its CPU, page faults, disk and pings to the others. Knobs could change every 3 s within one run. The probes were never committed.
These six machines were worse than the last six: where `40de593` had given 22 / 45 when warm, `a1e11cc` gave 43 / 1,619, with the floor at 1.9 / 5.2 and, minutes later, 3.2 / 16.

### The machines were full

A server showed 2.9 of 4 cores busy while its host counted 95%. A ping to such a machine took 7 to 15 ms, and 2 ms between two good ones.
Whichever was full set the p99 through its own agents, and if it led, everybody's rate: saturated, the cluster made 7,100 attempts/s
with the worst machine leading (`a825106`) and 8,850 with a better one (and the log in segment files). A restart elects any member,
which is one reason why a cluster could be slower afterwards and stay so.

No single cost explains it. With the cluster saturated, at 6,891 attempts/s, each of these was tried in turn, five times for 2 s. The noise is about 3%.

| change | attempts/s |
|---|---|
| 16 batches in flight, not 4 | 7,000 |
| gateways poll and write half as often | 7,227; with 16 in flight, 7,069. Made adaptive on the later build, 9,224 against 9,619 |
| the leader's pace at 12 ms | 6,828 |
| no ledgers (unsafe) | 7,275 |
| no syncs (unsafe) | 7,715 |
| no prefetch of shards that are cached | 6,865 |
| no barrier for a commit (unsafe) | 7,086 |

Wrong guesses: BBR's pacing (pings were as slow as TCP); the disk holding up the network (the floor was no slower beside a loop of syncs);
the tunnel wanting a core (2 or 3 cores for Go, or a lower priority, made waits longer); and bursts of answers (spread out at 150 to 250 MB/s,
they took a third more packets, and waits were no shorter). Bodies of 300 bytes still gave 25 / 83.

### What a restart added

| cause | evidence, from the first 12 s of load | change |
|---|---|---|
| First touches of memory | Touching 4.8 GB took 9 to 17 s. Clearing pages was the top entry of the machine's profile, and timers ran 20 to 36 ms late at p99 | `ca0f270` touches the heap in the background, by the size of the data |
| A lookup in Pebble for each delta of each cold read, under the replica's lock | 19% of a node's CPU. Applying the log waited behind it for up to 1 s, and every query to that node with it | `874e831` reads without the lock, and loads all chains in one pass |
| Calls given up at 30 and 60 ms, and made again | 12 to 30 MB/s arrived too late at most nodes; afterwards 0.5 to 4 | `351c747` hedges at three times the usual wait, and asks a slow peer and the leader last |

On nine servers, read p99 over those 12 s was 2,013 ms with only the lock and the hedging changed; 313 with the heap touched first;
4,908 without huge pages; and 2,992 with `GOGC=100`. The first two changes alone could not be told from the noise (1,974 and 1,496 ms, against 13,211 and 2,657).

Six servers, killed and restarted before each run of 25 s, the builds in turn. The same machine led in the first two pairs; in the third, each had another.

| build | attempts/s | µs an accept | read p50 / p99 | commit p50 / p99 | read p99 in the last second |
|---|---|---|---|---|---|
| `70f12f8` | 5,855 | 1,610 | 3,647 / 8,891 | 3,948 / 9,250 | 10,213 |
| `ca0f270` | 8,071 | 992 | 47 / 1,252 | 145 / 1,496 | 513 |
| `70f12f8` | 6,343 | 1,579 | 3,794 / 9,069 | 4,107 / 9,435 | 10,625 |
| `ca0f270` | 8,050 | 944 | 24 / 202 | 35 / 397 | 54 |
| `70f12f8` | 5,965 | 1,497 | 3,948 / 7,895 | 4,273 / 8,214 | 8,891 |
| `ca0f270` | 8,050 | 981 | 32 / 367 | 51 / 578 | 447 |

The load began about 12 s after the nodes were ready, which the new build uses. **A load that is there from the first second was not compared.**
On nine servers the same test gave a read p99 of 778, 389 and 284 ms with the changes (the first two without asking a slow peer last), and 4,107 and 10,838 without.
Readiness does not wait for the heap: after a power cut that would add 15 s to the outage.

### When warm

| change | result |
|---|---|
| A commit's view waits only for its session's last step, not the end of the log (`6ddca3b`) | Saturated, 9,619 attempts/s against 8,998, and 8,848 without sparing the leader either; variants of the first ranged from 8,861 to 9,661. At the peak on nine, 5.4 against 5.9 ms a view. **Small, and near the noise.** Taken out again: the view could then be from before a restore had marked its key as spent, which a test caught |
| A leader without agents leaves 2 ms between batches (`5b98e88`) | With the gateways at that pace too, a batch of reads took 9.5 ms against 13.8, for 6% more CPU. The leader alone was timed only in a spoilt run (14.6 ms, and 10.7 with fewer prefetches, against 14.5), so **its share of that is not proved** |
| No agents on the members | On nine, a round of Raft took 3 to 4 ms, against 9 to 15 on six. This is the largest gain, and it is advice, not code |

Not built: passing the lead to the member with the best machine, and gateways that hold no partitions. Seven and eight servers were not tried.
A collection on the leader still shows in every gateway's p99 for that second.

Some runs were spoilt by the scripts: in two, agents' machines missed the start, and in one of those and the next a server had failed to restart.
One of them first showed the stalls under the lock. The 1,496 ms above is from the other, which had 10 of the 11 machines.

## The last release's own page

These sections stood in docs/sizing.md at `3862369`. Their agents follow a timetable.

### By number of servers

The [`peak` workload](../internal/verify/swarm/README.md), from 11 other machines (19 for 24 servers). Each row is one run of 10 to 20 s, at `ca0f270` with timing probes added.
The nine servers had the same changes on `7c73187`. From nine on, the sequencer's three members take no agents.
Waits include the time behind the timetable, so under overload they grow with the run. CPU per accept is that of the server processes, without the tunnel.

| servers | offered | attempts/s | accepts/s | accepts/s a core | CPU per accept | read p50 / p99, ms | commit p50 / p99, ms | the floor's read p50 / p99 |
|---|---|---|---|---|---|---|---|---|
| 3 | peak | **6,203** | 5,403 | 450 | 786 µs | seconds | seconds | 3.9 / 24 |
| 4 | peak | **7,728** | 6,901 | 431 | 799 µs | 556 / 4,812 | 810 / 5,107 | 2.3 / 7.7 |
| 5 | peak | **7,869** | 6,933 | 347 | 900 µs | 75 / 2,137 | 295 / 2,406 | 2.9 / 10 |
| 6 | peak | 8,065 | 7,278 | 303 | 939 µs | 43 / 326 | 114 / 514 | 1.9 / 5.2 |
| | | 7,902 | 7,134 | 297 | 969 µs | 34 / 237 | 57 / 430 | 3.2 / 16 |
| | | 8,004 | 7,307 | 304 | 924 µs | 29 / 123 | 40 / 295 | 2.7 / 9.0 |
| 6, no agents on the leader | peak | 7,999 | 7,286 | 304 | 948 µs | 23 / 107 | 32 / 295 | |
| 9 | peak | 8,001 | 7,196 | 200 | 1,338 µs | 15 / 62 | 23 / 215 | |
| | | 7,949 | 7,177 | 199 | 1,355 µs | 18 / 101 | 29 / 307 | |
| 12 | peak | 7,999 | 7,123 | 148 | 1,573 µs | 15 / 25.3 | 22 / 50.6 | |
| | | 7,998 | 7,255 | 151 | 1,511 µs | 14 / 25.8 | 22 / 51.6 | |
| | | 7,991 | 7,217 | 150 | 1,460 µs | 13 / **23.4** | 20 / **45.8** | |
| 12 | 1.5 × | 11,971 | 10,815 | 225 | 1,155 µs | 19 / 46 | 32 / 150 | |
| 24 | 2 × | 15,980 | 14,122 | 147 | 1,692 µs | 23 / 71 | 35 / 252 | |
| 24 | 3 × | **23,433** | 20,306 | 212 | 1,319 µs | 44 / 2,359 | 180 / 2,605 | |

The floor's runs were made at other times, and it kept the rate in each. It used 387 to 624 µs an accept, and was not run on more than six.
On 24 servers there are twice the agents and shards. Any other rise in the load is the same agents going faster.
Of the six servers' accepts per core, 12 keep 74% and 24 keep 48%, at the most that they kept up with.

#### What sets the waits

- **The fullest machine.** The floor alone keeps each of six servers two cores busy, and Readgate adds up to one. A read takes three round trips
  (agent, leader, follower) where the floor takes one, and each is several times as long to a full machine. If that one leads, all agents wait for it.
- **The timetable.** An agent makes 8.5 requests in a row every 625 ms. Once reads take over about 20 ms some commits start late, and
  past 70 ms the agent falls ever further behind. So a few milliseconds at the median move the p99 a long way.
- **Lookups.** With six servers half of the partitions are local. With more, nearly every cache miss is a call to another node. So is a commit, unless its agent stays on one node and thinks for 0.1 s or more.

### After a restart

Every server is killed and started again, and the full peak begins about 12 s after all are ready. Runs are 25 s.

| servers | attempts/s | the worst second's read p99, ms | read p99 over the run, ms | commit p99 over the run, ms |
|---|---|---|---|---|
| 6, three runs | 8,050 to 8,071 | 389, 614 and 1,753 | 202, 367 and 1,252 | 397, 578 and 1,496 |
| 9, one run | 8,053 | 614 | 284 | 494 |

A node spends those first seconds on having its memory backed, which on these machines costs 2 to 3 s of CPU a gigabyte. `/readyz` does not wait for that.
In a rolling restart, leave a node 15 s before it gets agents.

### Faults

One run of 165 s at the peak on each size. All 24 million requests were checked: **no violation**, and none given up.
Cells are the worst second's p99 for reads and commits, and how long until reads were back under 100 ms.

| second | fault | 9 servers | 12 servers |
|---|---|---|---|
| 23 | the leader loses power, and starts again 5 s later | 352 / 523 ms; 2 s | 338 / 389 ms; 1 s |
| 53 | a gateway is cut off from all for 8 s | 5.3 / 5.4 s; 16 s | 5.1 / 5.4 s; 13 s |
| 83 | a gateway is destroyed, and 38 s later a new host has its number | 16.4 / 16.8 s; not by the end | 5.2 / 5.4 s; 36 s, and once more at 153 ms |
| | attempts/s over the run | 7,860 | 7,999 |
| | longest gap in accepts | 330 ms | 320 ms |
| | needless rejections | 48 of 139,163 | 15 of 132,434 |
| | `unread_target` | 2 | 0 |

The targets under faults, 100 and 250 ms, were **missed**. The agents of a host that falls silent wait out their 5 s timeout, and those were the only failed tries.
The swarm then sends all of them to the next node, which carries a double share. Among nine servers that was more than it could bear.

### 49 servers, on an older build

These are from `01999af` or before, which used 1.4 times the CPU on six servers, and 1.5 times on 24 at twice the peak. Two of the members had 8 cores.

| offered | attempts/s | accepts/s | accepts/s a core | CPU per accept | read p50 / p99, ms | commit p50 / p99, ms |
|---|---|---|---|---|---|---|
| 3 × | 23,947 | 21,720 | 106 | 2,410 µs | 50 / 4,908 | 148 / 5,209 |
| 3 ×, losing the leader | 23,932 | 21,670 | 106 | 2,260 µs, without the leader | 38 / 842 | 85 / 1,090 |
| 4 × | 29,404 | 25,352 | 124 | 2,270 µs | 4,908 / 14,586 | 5,209 / 14,878 |

On that build six servers were also added to six under the peak, just after all had lost power and their caches. Attempts rose from
3,900 a second to 10,600 within 50 seconds, as the agents caught up, and no request failed.

#### The largest run

749 machines: 49 servers, and 700 with 15,000 agents, all but one of them with one core. They ran three times the peak for 65 seconds,
and the leader's machine was destroyed in the 44th.

| reads/s | attempts/s | accepts/s | read p50 / p99, ms | commit p50 / p99, ms | longest gap in accepts | errors |
|---|---|---|---|---|---|---|
| 179,300 | 23,871 | 21,547 | 35 / 602 | 71 / 826 | 320 ms | none |

Another node took the empty seat with no operator. The 700 histories, 14.6 million requests, were checked as one:
no violation, and no needless rejection.

## Closed-loop agents, after the one path

A first run at `e84446c`, before the leader [gathered](one-path.md#who-waits-and-where), was slower than the release on six servers: 5,573 attempts/s at 46 / 90 ms for reads,
against 5,998 at 36 / 81. The model made 7,311 there, and the floor 9,516. On twelve, 50 µs of timer slack in place of 2 ms changed no wait and cost 17% more CPU.

At `d74ee0c`, on other machines, the two builds made the same rate on six. Each row is one checked run of 15 s, with 5,000 agents.

| servers | build | attempts/s | accepts/s | CPU per attempt | packets per attempt | read p50 / p99, ms | commit p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| 6 | `d74ee0c` | 6,448 | 5,287 | 982 µs | 12.7 | 29 / 78 | 29 / 86 |
| | `3862369` | 6,447 | 5,191 | 1,038 µs | 13.2 | 29 / 85 | 39 / 123 |
| 12 | `d74ee0c` | 7,713 | 6,064 | 1,199 µs | 12.7 | 16 / 38 | 15 / 43 |
| | `3862369` | 7,835 | 6,361 | 1,354 µs | 15.8 | 14 / 35 | 22 / 66 |
| 24 | `d74ee0c` | 7,626 | 6,128 | 2,015 µs | 18.0 | 17 / 34 | 17 / 39 |
| 24, half the thinking | `d74ee0c` | 12,237 | 9,284 | 1,546 µs | 15.6 | 18 / 37 | 17 / 42 |

The gains are in CPU (5 to 11% for each attempt), in packets on twelve (a fifth), in the leader's machine on twelve (1.3 cores against 2.0) and in commits' waits.
Reads are no quicker. Nothing larger than 24 servers was run.

Those first machines also showed what the leader's own agents cost. At `2579e3c`, in single runs whose histories were not checked, six servers made 5,546 attempts/s with reads at 46 / 103 ms.
With no agents on the leader they made 6,412, at 32 / 64 ms. The leader was the same machine in both.

## Up to 99 servers

The aim was 80,000 attempts a second on at most 100 servers. **It was missed: 99 made 56,576, and 60 made 53,576**, where `3862369` had made 31,000 on other machines.
The final runs are [below](#the-final-runs). Those on 99 servers are of `09eda08`, less one change to frames' memory, and the others add `a987bc2`.

Trials used a scratch build whose constants changed every 6 or 7 s within one run, and which timed each step. Their histories were not checked.
The same constants gave 28,400 and 35,900 attempts/s within one run, and 40,300 and 56,300 within another, so small differences mean nothing. Waits are a read's p50 / p99 in ms.

### The first run, and a slow link

60 servers made 35,930 attempts/s at 101 / 237, and the model only 27,452. A gateway's round took 78 ms, of which Raft took 36. The leader had 2.4 MB unsent for a follower.
We blamed BBR, but the model made 28,422 with CUBIC. The cause was that one machine: its links to six others carried 30 to 49 MB/s, and theirs to each other 130 to 250.
With either of two other leaders the model made over 60,000. Measure the members' links first.

The agents' machines were a limit too. With 22 of them the floor made 63,000 on 60 servers, and with 37 it made 77,000.

### What was kept

| change | by itself |
|---|---|
| A window of writes four times as large (`5ce8869`) | It had forgotten half of 2 million shards. Second rounds fell from 23,000 to 33,000 a second to about 55, and reads that fetch before their round from up to 47,000 to none. Writes to witnesses fell from 1.97 an attempt to 0.65. The rate did not rise, since the slow link set it |
| Eight batches in Raft in a large cluster (`09eda08`) | On 60 servers with a good leader, two made 41,206 attempts/s, four 42,254, and eight 47,452 and 47,492. A submission spent 44, 34 and 15 to 19 ms at the leader. On 12 servers four changed nothing. On 99, sixteen could not be told from eight |
| No agents on the leader from six nodes on (`a987bc2`) | Tried by leaving the leader out of the agents' list. On six, in turn: 5,106 and 5,636 attempts/s with them, and 5,375 and 5,849 without. The median read fell from 55 and 43 ms to 49 and 39. On nine, 6,959 and 6,918 against 7,323. The model loses 6% by it on six |

None of them changes what three nodes with 200,000 shards do, and that was not timed again.

### What was not

The largest cost is the leader's traffic. The second row above and the first three here were aimed at it.

| trial | result |
|---|---|
| Compress batches with zstd (`51b903b`, taken out in `5d28c06`) | They shrank to 62%, but each took 4.5 ms on its link's goroutine, and the leader a core more. 41,504 against 47,452 |
| Compress the feed too | 39,464. A follower took 1.7 cores more |
| Ask for a tick of 0.2 or 0.35 ms a gateway, not 0.1 | Half or a third of the submissions, but only a fifth fewer packets at the leader. Behind the slow link, 40,812 and 40,133 against 38,810. On 99 servers, 56,267 with 0.2 and 56,657 without |
| No gathering at the leader | On 60, 48,085 against 47,492. On 12, 8,306 against 8,057 to 8,120, with a median read 2 ms shorter and 6% more packets. That was before [nodes ticked together](ticks.md), which removes most of the same wait |
| At most one announcement in 4 ms | Behind the slow link, 3 packets fewer an attempt, and reads 4 ms longer. No gain in the rate could be shown with a good leader |
| Gather misses for 8 or 40 ms, not 20 | 8 made 60% more calls and 3.6 more packets an attempt. 40 made a fifth fewer calls. Neither moved the rate |
| On 12 servers: calls 0.5 ms apart, no pacing of queries, a tick of 2 ms | 8,104, 8,076 and 8,176, against 8,057 and 8,120 |
| Push the feed every 20 to 40 ms | No change |

### Where a read's time goes

Means in ms, from the scratch build with eight batches in flight and the longer tick. A fetch runs beside the round.

| servers, attempts/s | in the gateway | its round | of that, at the leader | of that, in Raft | a fetch: gathering, and the call |
|---|---|---|---|---|---|
| 60, 47,452 | 30 | 22 | 15 | 8 | 14 + 12 |
| 99, 56,267 | 51 | 48 | 39 | 22 | 10 + 8 |

On 99 the ordering goroutine was about 70% busy, and gateways had room. So the measurement does point at the leader, and chiefly at what its machine can send while it handles 36,000 packets a second.
**Reads off the log were not built**, for lack of time. Nor was having one follower pass batches to the other: that would halve what the leader sends, but the followers already send 90 to 100 MB/s of feed each.

### The targets

| target | result |
|---|---|
| 80,000 attempts/s within 100 and 250 ms | missed: 56,576 at a p99 of 257 and 289. 38,006 stayed within 59 and 63 |
| the most within 25 and 50 ms | none: 14,755 on 99 servers had 35 and 40, and the peak on 12 at best 27 and 33 |
| 90% of the model's rate | 79% on 6, 89% on 24, **94% on 60** |
| a median read within 1.25 times the model's | missed: 2.2, 1.7 and 1.3 times |
| at most 15 packets an attempt | **12.6 on 6, 14.5 on 24**; 18.5 on 60, where the model sent 15.4 |
| faults at five times the peak | the run began at 4.8 times and stayed near 4.1. The **gap of 240 ms** and a **clean history** were met. Reads missed 100 ms after every fault, and commits missed 250 after the leader's loss |
| 90% of the rate within 15 s of a start | missed: 17 s. A leader was elected after 7 s. The next 6 s, with hardly any accepts and many refusals as overloaded, are not explained |
| random nodes at most 1.5 times the cost | **1.14 times** the CPU |

The first try at losing one of 9 and of 12 servers was spoilt by the script, which ran only a fifth of the agents. The second began after the rebuild, so the moment of the loss was not measured at those sizes.
The run of two minutes and that on 60 servers did not read their shards back. The CPU of 12 and 24 nodes on one machine was not measured again.

### The final runs

These stood in docs/sizing.md. The workload is `closed`, the model sends this design's messages with no logic, and the floor answers at once. On 60 and 99 servers the members had 8 cores.

| servers | agents, shards | | attempts/s | accepts/s | CPU per attempt | packets per attempt | read p50 / p99, ms | commit p50 / p99, ms |
|---|---|---|---|---|---|---|---|---|
| 6 | 5,000, 200,000 | **Readgate** | 6,095 | 5,011 | 905 µs | 12.6 | 35 / 83 | 35 / 86 |
| | | the model | 7,737 | | 660 µs | 11.0 | 16 / 38 | 17 / 43 |
| | | the floor | 9,120 | | 408 µs | 8.5 | 4.5 / 21 | 4.6 / 22 |
| 9 | 5,500, 200,000 | **Readgate** | 7,005 | 5,723 | 1,082 µs | 12.4 | 32 / 71 | 32 / 74 |
| 12 | 5,100, 200,000 | **Readgate** | 7,775 | 5,902 | 1,192 µs | 12.7 | 17 / 44 | 16 / 46 |
| 24 | 20,000, 800,000 | **Readgate** | 22,844 | 18,648 | 1,166 µs | 14.5 | 35 / 242 | 35 / 262 |
| | | the model | 25,757 | | 722 µs | 12.5 | 21 / 278 | 23 / 295 |
| | | the floor | 27,198 | | 398 µs | 8.9 | 15 / 313 | 16 / 326 |
| 60 | 50,000, 2 million | **Readgate** | 53,576 | 42,355 | 1,345 µs | 18.5 | 46 / 126 | 46 / 123 |
| | | the model | 57,224 | | 801 µs | 15.4 | 35 / 145 | 39 / 142 |
| | | the floor | 76,964 | | 402 µs | 8.8 | 8.7 / 191 | 9.2 / 252 |
| 99 | 66,000, 2 million | **Readgate** | 56,576 | 43,853 | 1,812 µs | 24.7 | 70 / 257 | 74 / 289 |

The run on 99 servers made 425,000 reads a second. On 24 and 60 the floor's p99 is no better than Readgate's, so there the agents' machines or the network set the tail.

Lighter loads have shorter waits. These are runs of 6 to 10 s, whose histories were not checked:

| servers | agents | attempts/s | read p50 / p99, ms | commit p50 / p99, ms |
|---|---|---|---|---|
| 24 | 5,200 | 8,341 | 14 / 34 | 13 / 36 |
| 99 | 10,000 | 14,755 | 20 / 35 | 21 / 40 |
| 99 | 30,000 | 38,006 | 33 / 59 | 32 / 63 |
| 99 | 30,000 that pick a random node for each request | 35,499 | 34 / 101 | 57 / 160 |

Picking a random node costs 1.14 times the CPU for each attempt, on 12 servers as on 99. A commit then has to look up its session, and takes nearly twice as long.

One run of 190 s, on 99 servers with 33,000 agents, whose machines each used nearly all gateways. Its 53 million requests were checked, with no violation.
Each row is the ten seconds from the event, for the agents of the nodes that were not hit. The targets are 100 ms for reads, 250 ms for commits and a gap of 0.7 s.

| event | attempts/s | read p99, ms | commit p99, ms | longest gap in accepts, ms |
|---|---|---|---|---|
| none | 38,633 | 75 | 81 | 10 |
| the leader loses power | 24,764 | **278** | **763** | 240 |
| a gateway is cut off for 8 s | 33,586 | **107** | 114 | 20 |
| a gateway is destroyed | 32,164 | **114** | 116 | 20 |
| its partitions are rebuilt on others | 31,923 | **126** | 136 | 30 |
| a new host takes its number | 31,845 | **131** | 139 | 30 |
| ten servers join | 30,051 | **128** | 139 | 30 |

None of those agents' requests failed. The rate stayed near 33,000 for as long as the second leader led, also between the faults. The agents of a host that falls silent wait out their own timeout, here 5 s.

All servers then lost power. The rate was back to 90% about 17 s after their processes started, against a target of 15. Their hosts did not reboot.

Twelve servers with one gateway lost, and its partitions rebuilt, made 8,158 attempts a second with a p99 of 52 ms for reads and 57 ms for commits. Nine made 7,136, at 77 and 81 ms.
