# Where a read's milliseconds go

Chosen: every node's tick falls on **whole multiples of its length on the wall clock** (`untilBeat`, in `internal/net/socket`).

## The problem

At the peak the median read took 9 ms, and at three times the pace its p99 passed 25 ms while a fifth of the cores were still idle. Changing constants had [gained nothing](one-path.md#the-optimum-is-flat),
so this time we timed each stage. A scratch build, `bd4e1dd`, does that, and changes between variants every second on one cluster. All variants then meet the same host.

These are means in ms, at 15,000 accepts/s on a quiet machine with 12 cores for three nodes, after the change below:

| stage | ms |
|---|---|
| in the kernel, until the tick | about 1.75 |
| the poller is late, and the batch waits for a core | 0.9 |
| parsing the batch, and judging its commits | 0.4 |
| waiting for the tick's other batches | 0.6 |
| to the leader and back | 0.9 |
| the leader waits for the other gateways | 1.2 |
| ordering | 0.5 |
| Raft, of which a sync is 0.8 | 2.2 |
| building bodies | 0.5 |
| composing and writing the batch's answers, up to the last | 1.6 |

No stage is large. An agent that reads one shard after another waits a whole number of ticks, so a millisecond that is saved anywhere saves either nothing or a tick.

## A wrong guess

We had written that gateways which get their verdicts together begin their next tick together. They did not: each paused for 3.5 ms after its own last poll, so their phases drifted freely.
The first submission of a round waited 2.1 ms of the 2.5 that the leader allows.

| design | | |
|---|---|---|
| **ticks on the wall clock** | One line, and no message. Where clocks differ by milliseconds, the phases are random, as they were before. | built |
| a loop that locks the phases, fed by the verdicts | It needs no clocks. But a large cluster would lock into several groups, each of which waits the full 2.5 ms for the others. | on paper only |

## What it gained

Each cell is the median of six or more seconds of that variant. A read's wait is the time between two answers to one agent. The host moves CPU figures by about 4%.

| load, machine | variant | accepts/s | µs an accept | read p50 / p99, ms |
|---|---|---|---|---|
| 2, busy, 6 cores at 0.4 of the scale | as before | 5,034; 5,120 | 865; 890 | 9.2 / 20.4; 9.3 / 19.3 |
| | **on the wall clock** | 4,942; 4,959 | 841; 881 | 8.2 / 17.7; 8.1 / 17.7 |
| 1, quiet, 12 cores | as before | 7,150 | 684 | 8.3 / 14.3 |
| | on the wall clock, and three batches in Raft | 7,188 | 683 | 7.4 / 13.0 |
| | that, with a tick of 2 ms | 7,223 | 686 | 5.8 / 10.9 |
| | 4.5 ms | 7,222 | 639 | 8.7 / 14.3 |
| | 5.5 ms | 7,031 | 650 | 10.0 / 16.5 |
| | 7 ms | 6,456 | 726 | 12.0 / 19.3 |
| 3, 12 cores, with a busy host | as before | 13,059 | 739 | 13.9 / 34.0 |
| | on the wall clock | 13,174 | 739 | 16.2 / 43.2 |
| | and three batches in Raft | 14,397 | 694 | 14.2 / 35.0 |
| | and four | 13,967 | 724 | 13.9 / 30.6 |

So it takes a millisecond off the median, for no CPU. In the last block the host's noise was larger than any variant's effect.

## Tried beside it, and not kept

The first row of each block has ticks on the wall clock and three batches in Raft.

| load | variant | accepts/s | µs an accept | read p50 / p99, ms |
|---|---|---|---|---|
| 3 | | 15,022 | 637 | 11.6 / 20.5 |
| | batches of 32 | 15,407 | 632 | 11.7 / 24.2 |
| | batches of 128 | 14,690 | 629 | 12.5 / 26.0 |
| | gathering for 1.5 ms | 14,668 | 666 | 11.7 / 26.6 |
| | four cores for each node, not governed | 14,500 | 616 | 12.8 / 29.1 |
| 2 | | 11,854 | 638 | 9.1 / 17.6 |
| | a tick of 6 ms | 11,571 | 615 | 12.2 / 21.2 |
| | a tick of 7.5 ms | 10,851 | 615 | 14.2 / 22.6 |
| | blobs synced every 12 ms, not 6 | 12,191 | 584 | 8.7 / 15.5 |
| | XXH3 for a request's digest, which is unsafe | 12,142 | 601 | 8.9 / 16.5 |

The last two rows look like gains of 8 and 6%, but a profile gives all of the blobs' syncs under 3% and the digest 1.8%, so most of that is noise.

Collections are not the tail on a quiet machine. At load 3, seconds with one had a p99 of 23.8 ms and seconds without 20.5. With `GOGC=250` they were half as frequent, and the whole run's p99 was 23.9 ms against 24.3.

## The largest cost: sending to agents

The kernel's TCP takes 18 to 23% of the CPU for the answers. Three attempts on it, in the block at load 2 above, where the unchanged build took 638 µs:

| attempt | µs an accept | why it gains nothing |
|---|---|---|
| Reno in place of BBR | 638 | Congestion control is 0.3% of the profile. |
| one flat buffer and `sendto`, in place of pieces and `sendmsg` | 641 | It adds a copy, and the kernel's walk over the pieces was cheap. |
| `MSG_ZEROCOPY` for bodies over 10 KB | 681 | Loopback copies anyway, and each send needs a second call for its notice. |

Two thirds of a send is the packet's way down the stack and, on loopback, up the client's. The floor pays the same.

## The roofline

These virtual machines have no counters for cycles or cache misses, so this is in time. It is one profile with the kernel's stacks, at 763 µs an accept on a busy host.
An accept there was 9.1 reads and 1.2 commits. The last column is our estimate of what no design could avoid.

| for one accept | µs | unavoidable |
|---|---|---|
| 10.3 `sendmsg` to agents, of 13 µs each, and as many `recvfrom`, of 2 to 3 | 165 | all of it |
| bodies from the page cache, with their deltas and checksums | 75 | about 25, for the copies |
| writing and syncing the log and the blobs, on three nodes | 65 | about 45 |
| Raft, the leader, and messages between nodes | 110 | about 40 |
| replicas and the database | 60 | about 20 |
| judging a commit: its view, digest and delta | 70 | about 30 |
| HTTP, admission, metrics and the batch | 165 | about 40 |
| Go's scheduler and collector | 50 | none |

That puts the roofline near 365 µs on that host, for a design that wasted nothing. A quiet host takes a fifth less for everything. So 450 µs means removing about half of what is avoidable,
and that is [spread over thousands of instructions](memory.md#what-the-flat-profile-is-made-of) that wait for memory.

An accept takes 2.3 switches between threads at this load. At a tenth of the peak it takes 18, since a round costs about 50 of them however little it carries.

## A short tick on an idle host

At half the peak the median read took 6.5 ms while three quarters of the cores were idle. So the tick is now at most 1 ms while over 60% of the node's cores are idle, and 2 ms while over half are.
The node reads that from `/proc/stat`, for the cores on which it may run. Its own use would not do, since three nodes on one host would each take the others' cores for idle.
There are only three steps, so that nodes mostly agree on the beat.

These are three alternating runs on a quiet machine, with 12 cores for three nodes and checked histories. "After" also has [fewer system calls](system-calls.md) and [quicker syncs](log-storage.md#segments-that-grow).
The host held up the third pair.

| at 4,000 attempts a second | `537c886` | `51277eb` |
|---|---|---|
| read p50, ms | 6.8, 6.5, 8.2 | 3.5, 3.5, 5.8 |
| read p99, ms | 19.2, 13.7, 17.4 | 7.3, 7.1, 13.2 |
| cores used | 3.4, 3.1, 4.1 | 3.9, 3.9, 4.3 |

So the CPU for each accept at a light load no longer says what a busy node needs.

A scratch build then timed the stages, on a busy machine at 3,100 attempts a second. It changed variants every second, and was not committed. These are medians in µs, on a follower.

| until the node reads it | parsing | to the leader and back | gathering | Raft | of which the sync | answering | in all |
|---|---|---|---|---|---|---|---|
| 850 | 220 | 390 | 200 | 1,060 | 350 | 160 | 3,240 |

| variant | in all, µs | |
|---|---|---|
| at least four cores for each node | 3,240 | We had guessed that two syncs left no core for the rest. |
| four batches in Raft | 3,230 | A first run of 5 s for each variant had shown 3,490 against 3,000, and 2,480 with both. That was noise. |
| both | 3,030 | |
| 50 µs of slack on timers, in place of 2 ms | 3,270 against 3,470 | It took 27% more CPU. Go sleeps for 3 µs before it steals a goroutine, and the slack stretches that. |
| that, on all threads but the monitor | 3,010 against 3,470 | 20% more CPU, and it needs a privilege. |

None was kept. Two thirds of the time in Raft is hand-overs between goroutines, each of which may have to wake a core. Those at the edge [turned out to cost little](one-loop.md#loops).

## What the short ticks cost

With the leader killed, the peak in scope `session` [took a fifth more CPU than in release 8](full-scale.md#after-the-work-on-waits), whose tick there was 3.5 ms.
A first trial took out both the tick of 0.5 ms and the cases for spare cores. In three runs each, with no kill, an accept then took 760, 771 and 827 µs against 835, 866 and 920.
But the median read took 4.7 to 6.0 ms against 3.9 to 4.4, and the median commit 6.0 to 6.3 against 5.2 to 6.0.

To tell the steps apart, a scratch build changed the tick every 0.4 s on all three nodes. This is one run of that peak, on 11 cores of a busy host, with 11 to 13 stretches for each row. Its history was not checked.
Waits are means within the node.

| tick, ms | µs a request: median; mean | read, ms | commit, ms |
|---|---|---|---|
| 0.5 | 108; 109.9 ± 2.3 | 3.19 | 4.07 |
| **1** | 102; 103.4 ± 1.2 | 3.26 | 4.45 |
| 2 | 99; 100.3 ± 2.4 | 3.68 | 5.80 |
| 3.5 | 93; 96.0 ± 2.4 | 5.19 | 6.21 |

[The tick of 0.5 ms](waits.md#a-tick-of-half-a-millisecond) took 6% more CPU to save an attempt of eight reads and a commit 0.9 ms, so it is gone.
The tick of 1 ms takes 8 to 10% more than the longest and saves that attempt 17 ms, so it stays. It is taken only while cores are spare, and so costs no accepts.

## A short tick beside slow rounds

On twelve servers a round took 13 to 16 ms, and each gateway had idle cores. So it took the tick of 1 ms, and sent about 800 submissions a second for 8,400 requests.
Submissions, verdicts and sent sets were 2.3 of an attempt's 7.3 messages between nodes, and there the kernel took as much CPU as the node's own code. The shorter tick saved a read about 1 ms of 16 to 20.

So spare cores now shorten the tick only as far as a third of the mean round: it is 2 ms from rounds of 6 ms, and 3.5 from 10.5. Rounds on one machine take about 3.

| option | |
|---|---|
| **the time of the node's own rounds** | It needs two counters, and covers slow links, disks and leaders alike. |
| the agents' time to think | The tick is already a share of that, but the node counts connections, and a pool hides its agents. |
| never shorten the tick in a cluster of several hosts | Three hosts in one rack have rounds as quick as those on one. |

The gain is known only roughly. Nine nodes under TLS changed ticks every 0.4 s, on twelve cores that other work disturbed, in one unchecked run: a request took 386 µs at 1 ms, 336 at 2 and 352 at 3.5, each within about 4%.
A run with 8 ms between three zones showed nothing, since the program that carries their packets was overloaded.
