# A workload for a real fleet

The peak holds on three healthy nodes with short sessions. A real fleet has many agents, long sessions and hot shards at once, and one of its servers is always slow or down.
So we set a harder target: 8,000 attempts a second on twelve servers in three zones, in scope `session`, with TLS, 250,000 agents, 1,000 reads in a session and 1,000 hot shards.
One node stutters and another is dead. The other agents must keep p99s of 100 ms for reads and 250 ms for commits.

This entry has the [workload](../workloads/fleet.toml), and the runs on one machine. [Twelve servers](twelve-servers.md) has the runs at full size.

## The model

It was fixed before the first run, and has not changed since.

**How sessions come by 1,000 reads.** That is 250 million reads in all, or 70 minutes of the peak's fetches.

| option | verdict |
|---|---|
| Each agent fetches them, in a long warm-up. | It takes over an hour, and over two for a steady state. Replacing ended sessions would double the rate of reads. |
| Each attempt reads hundreds. | That is another workload, with 8 million reads a second. |
| **Each session is forked from a lead's that has read 900.** | Chosen. Launchers do this for sub-agents, and the copies count like any other read. Each attempt then adds about three. |

A copied read is a little cheaper to store than a fetched one, and the 250 agents of one lead share their first 900. The product made no use of that likeness until [forks](forks.md) shared their packs.
A session ends after 60 tasks on average, or about 35 minutes, and is left to be pruned. So 120 forks a second go on throughout.

**What those reads are of.** At the peak each shard changes every half minute, which is once for each attempt of one of these agents. A session that held even ten such reads would never commit.
So the 1,000 are of a library in which a document changes once in four days, and agents write notes of their own. The editors' rate is the one that rejects a tenth of attempts, as at the peak: 1,000 reads × 31 s × 0.3 edits a second / 100,000 documents.
The rejections come in waves, since a popular document is in every session. No agent reads a colleague's notes: that read would count for the rest of its session, and reject half of its attempts.

**Hot shards.** Twenty writers think for 23 s about each one, so at most one of them can win in that time. They took 10.7 attempts for each accept in the first run. Their waits are holds for turns, and are left out of the limits.

**Connections.** Each agent has its own, so a gateway holds about 31,000: the three members take no agents in a cluster of twelve. The agents of a dead node spread over the others, as behind a balancer.
The swarm's older habit of going to the next node would have doubled one node's load.

**The faults.** Neither bad node is a member. They are in different zones, so some partitions have one sound replica. The stutter is 100 ms of every 300.

## Judging and checking an hour

Each part writes a line a second, by the node to which each request first went. `swarm review` adds those up, in windows of ten seconds. Waits are rounded up to steps of 12%, of which 100 and 250 ms are two, so rounding changes no verdict.

An hour is 245 million requests, or 50 GB in the checker, and its forks would have added over 100 GB of copied reads.

| option | verdict |
|---|---|
| Check in passes, each with all commits and some sessions' fetches. | The 29 million commits alone would take most of a machine's memory, and each machine would need all 10 GB of histories. |
| **Each part is checked alone, with the others' commits to shared shards.** | Chosen. Those are a twelfth of the commits. It does not check the order between one part's requests and another's reads or private commits. |

Copied reads are now worked out while their session is judged, and then dropped.

## Runs on one machine

`go run ./bench/compare --fleet` runs 7% of it: 17,500 agents and 560 attempts a second, with twelve nodes on six cores. That is a hard case for CPU, since a round has a fourteenth of the requests that it has at full size.

### The first run

It missed in every window. The cores were full, at 10.9 ms for each accept, and steady windows had p99s of 110 to 310 ms for reads and 330 to 610 ms for commits. The history had no violation.

| for each attempt | |
|---|---|
| bytes between nodes | 158 KB: 68 for read sets in the log, 29 for views, 11 for versions |
| calls for a stake | 4.7 |
| views from a replica | 0.83 |
| messages of the roll call | 18 |

The gateways' cache of sessions had 2% of the memory, and so held almost none. A fifth of their CPU went to loading whole sessions from the disk, mostly to answer a question about one shard.
I first meant to let a replica answer a stake without decoding the session. But once the cache holds the sessions, nobody asks.

### What replicas pay

`go test ./internal/replica -run XXX -bench Fleet -benchtime 100x` gives one replica the fleet's events, and no questions. These are three runs each, in turn, on a busy machine.

| stored form | CPU for an attempt, µs | for a fork | for a past | a session, KB | on disk after a compaction, KB |
|---|---|---|---|---|---|
| every name in full | 121–132 | 1,215–1,344 | 601–627 | 51 | 33 |
| **each record by how it differs from the one before** | 119–128 | 1,102–1,248 | 607–720 | 27 | 30 |

I expected the disk to halve, but Pebble's compression had found most of that. What halves is what crosses the network: a fork's event, a past that a gateway fetches, and a rebuild.
A first version allocated each name as it read it, and cost a fifth more CPU.

### With packs and the canvass

Gateways then kept long sessions in packs, within a quarter of their memory, and the leader canvassed in place of a roll call. With seven cores, one run kept the limits in all five windows.

| | first run | with those |
|---|---|---|
| the others' p99 in a window, reads | 110–4,189 ms | 14–40 ms |
| commits | 332–4,718 ms | 90–139 ms |
| between nodes, for each attempt | 158 KB | 59 KB, of which 12 were the rebuild |
| CPU for each accept | 10.9 ms, on full cores | 9.4 ms |

The commits' p99 is the stutter: each commit waits for what every live node knows. The CPU is that of 85 writes to other nodes for each attempt, since so light a load batches nothing.
Three nodes at 2,236 attempts a second, with the same agents thinking a quarter as long, took 1.5 ms and 11 KB for each attempt. That is the better guide to a busy server.

The check of 2.6 million requests took 0.7 GB with `GOGC=25`, of which 165 bytes grow with each request. So an eighth of the hour should take about 7 GB.

### A prune voided every cached session

A run of minutes never reaches the budget for sessions. So I tried six nodes at 1,400 attempts a second, with sessions that end after 12 tasks and a budget of 260 or 300 MiB.
The leader treated a cutoff as an event of every session in its partition, since it did not know which were idle. So each cached session was loaded by a replica, sent, packed and logged again, all within one think time.

| build, one run each | read p99 in windows of 5 s once pruning had begun, ms | commit p99 |
|---|---|---|
| before | 346 and rising to 37,000, with no recovery in 45 s | 247 and rising to 33,000 |
| a replica confirms a commit's cached view, without loading the session | 28, 40, 51, 70 | 50, 70, 99, 157 |
| **also, the leader names the last event of a session that the cutoff has spared** | 23, 28, 28, 32 | 44, 50, 56, 63 |

The last two runs ended 20 s into the pruning. The start of pruning is inferred from the sessions' size and the waits, since nodes do not log it. In the last run, the first half minute had p99s of up to 88 ms with no pruning, while other work loaded the machine.

The confirmation helps only a session whose next event is a commit. One that reads first still saw a gap. For those there were two options:

| option | verdict |
|---|---|
| The leader leaves the cutoff out of the link if its window shows a later event. | Unsound. Two sessions can share a tag, and the event may be the other's. |
| **The leader names that event, and the gateway checks that it is its session's own last one.** | Chosen. It costs one position in one result, and no call. |

The first commit after a cutoff is still sent back once, for a replica's confirmation. That doubles the median commit for one think time.

### The leader's loss, and the last run

With the leader of those six nodes killed, accepts stopped for 80 ms. For the next 18 s the worst two seconds had p99s of 70 ms for reads and 157 ms for commits, against about 10 and 15 before. The history had no violation.

With all of the above, twelve nodes again kept the limits in each of six windows: 20 to 44 ms for reads and 88 to 139 ms for commits, and no wait of over 1.2 s. That run was stopped before its history had been checked.

## What the small run cannot show

It passed on a build that then failed on [twelve servers](twelve-servers.md). At 7% the log carries a few megabytes a second, no link or budget for the record is near its limit, and in three minutes a session gains only a dozen reads on its 900.
So use it to find what one attempt costs, and multiply. I should have held its bytes for each attempt against the followers' links before I called it a pass.
