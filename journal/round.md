# A round, below the gateway

Chosen: **the goroutine that brings the peer some work does that work** (`internal/consensus/baton.go`), and the log's writer syncs its own segments.
This takes the place of step 4 in [one-loop](one-loop.md). It gained far less than that design expected. Twelve nodes still take over 1,000 µs for each accept, against a target of 700.

## What limits the rate

Three nodes made 11,800 accepts/s on 8 of their 12 cores, so we suspected a serial goroutine, a lock or the disk. These are single runs of `ecdbb47` on a quiet machine, of 6 s each, with no check of the history.

| load of `closed` | accepts/s | cores | read p50 / p99, ms | on tmpfs: accepts/s | cores | read p50 / p99, ms |
|---|---|---|---|---|---|---|
| 3 | 12,503 | 10.5 | 17.7 / 45.8 | 14,318 | 10.0 | 12.9 / 30.2 |
| 5 | 13,364 | 11.1 | 22.0 / 58.1 | 15,456 | 10.8 | 18.1 / 48.7 |
| 10 | 14,650 | 11.1 | 25.8 / 64.2 | 16,368 | 11.2 | 22.5 / 61.7 |

The guess was wrong: the limit is CPU. The idle cores were the workload's. At load L its 5,000 agents think for 0.5 / L seconds and then wait for 8.5 answers, so load 2 cannot pass 16,000 accepts/s even with no wait.
24,000 needs load 5 and a mean wait of 8.4 ms. The leader takes a tenth more CPU than a follower.

## The options

| design | |
|---|---|
| one goroutine with its own epoll instance, which owns the peers' sockets and Raft | Not built. `crypto/tls` would have to read without blocking, the simulation has no model of those sockets, and a large cluster's leader would decode every submission on one core. |
| **a baton**: a connection's reader, a gateway on the leader, or the log's writer runs the peer if nobody else is | `9687397`. It removes the same hand-overs, and changes no socket. A borrower makes one step, and the peer's own goroutine waits in line for its ticks, so load puts off no heartbeat. |
| **one writer for the log** | `39c1092`. It removes two hand-overs from each sync. |

A follower's round now changes goroutine three times within a process: to each of two logs' writers, and back to its batch.
A leader's own submission is still copied into a message. Its operations are in the log's form already, so that is two copies of a few kilobytes in a round, and we kept the one path.

## How it was measured

Whole runs differ by 15% with the host's mood, which hides changes of this size. So a scratch build changed variants every 200 ms by the wall clock, on all nodes at once, and added up each variant's CPU, operations and waits.
It was not committed. The machine was quiet, with 12 cores for the servers and a real disk. Each row has 2.4 to 3.6 s, and rows that should be equal differ by about 3%. Waits are medians in ms.
"Gathering" is the wait of a round's first submission for the others.

### Three nodes at half the peak

| variant | µs an accept | gathering | in Raft | whole round |
|---|---|---|---|---|
| as before | 1,133 | 0.73 | 0.99 | 2.51 |
| only the baton | 1,106 | 0.72 | 0.91 | 2.27 |
| only one writer | 1,140 | 0.75 | 0.95 | 2.34 |
| **both** | 1,115 | 0.74 | 0.89 | 2.24 |
| both, and six cores for each node | 1,205 | 0.81 | 0.98 | 2.44 |
| one batch in Raft at a time | 1,070 | 0.88 | 0.85 | 2.43 |
| four batches | 1,103 | 0.81 | 0.86 | 2.30 |
| the leader syncs only every 10 ms, since two followers are a majority | 1,096 | 0.84 | 1.25 | 2.73 |
| a sync gives its core away at once (`entersyscallblock`) | 1,134 | 0.82 | 1.15 | 2.75 |
| sent sets wait for the next submission, which weakens them | 1,069 | 0.72 | 0.90 | 2.26 |

We had expected 60 µs and 0.8 ms, and got about 20 µs, which is within the noise, and 0.27 ms. At load 3 it was 808 µs against 806.
Go mostly runs a woken goroutine on its waker's thread, so those hand-overs were cheap already. At that load an accept has only one switch between threads.

### Twelve nodes at the peak

| variant | µs an accept | switches for each | gathering | whole round |
|---|---|---|---|---|
| `209a8f8` | 1,206 | 6.1 | 2.63 | 5.3 |
| without the baton and the one writer | 1,203 | 6.6 | 2.72 | 5.0 |
| calls for content and blobs wait for their link's goroutine, as before | 1,237 | 6.0 | 2.73 | 5.3 |
| a new goroutine for each call, and bodies copied out of their frames, as before | 1,209 | 5.5 | 2.70 | 5.6 |
| one core for each node | 1,065 | 3.5 | 2.64 | 6.0 |
| that, and a sync gives it away at once | 1,161 | 4.2 | 2.69 | 6.4 |
| a tick of 5 ms | 1,148 | 5.2 | 2.84 | 6.4 |
| of 7 ms | 1,205 | 5.9 | 2.92 | 6.1 |
| blobs synced every 15 ms | 1,232 | 6.0 | 2.61 | 5.1 |
| or never, which is unsafe | 1,221 | 5.2 | 2.69 | 5.5 |
| the feed pushed every 20 ms | 1,198 | 5.9 | 2.65 | 5.3 |
| no messages to witnesses | 1,217 | 6.4 | 2.71 | 5.2 |

No kind of message is worth removing by itself. `209a8f8` lends frames to their receivers, builds a fetched body straight into the arena, and sends calls for content at once. That makes less garbage, and its gain in CPU is within the noise.
It also kept goroutines for the next calls, to spare the growth of their stacks. That took half a percent off a profile and nothing off a run, and was taken out again.

What is left of the gap to three nodes is mostly content. Each attempt fetches 18 KB from other nodes, since nine caches need minutes to fill, and 8% of a profile is the first touch of memory.

## A gateway that stays a round behind

Gathering took three quarters of a tick, though all nodes tick together. A gateway that missed one round began the next, which then waited for the others' next tick and left just before that gateway came again.
Now a round awaits only the gateways that are at least half a tick past their last submission. With variants of 4 s each, at half the peak:

| | gathering, ms | rounds/s | submission to verdicts, p50 / p99, ms | µs an accept |
|---|---|---|---|---|
| before | 0.58 | 757 | 1.59 / 11.9 | 1,110 |
| **after** | 0.48 | 862 | 1.54 / 6.3 | 1,053 |

The median read of that whole run took 3.2 ms. On twelve nodes this change was not timed by itself.

## A share of a crowded host: lost

One core for each node was the only variant above that clearly saved CPU. So in `3991079`, while under half of a host was idle, the governor kept each node to its share of the cores in use, and lifted that for a burst.
These are whole runs in turn, with checked histories and no violation. The edge and the commits had changed since the tables above.

| | governor | accepts/s | µs an accept | read p50 / p99, ms | commit p99, ms |
|---|---|---|---|---|---|
| twelve nodes, load 1, 8 s | with the share | 6,414; 6,855 | 1,235; 999 | 8.7 / 29.7; 7.7 / 20.0 | 79.8; 31.5 |
| | **without** | 7,160; 7,145 | 1,059; 1,017 | 6.7 / 12.4; 6.5 / 11.0 | 18.8; 17.4 |
| three nodes, load 4, 7 s | with the share | 15,923 | 634 | 14.5 / 36.1 | 50.6 |
| | **without** | 15,810 | 596 | 15.7 / 38.4 | 45.8 |

It doubled the p99 on twelve nodes and saved nothing, so it was taken out. Our guess is that a gateway which needs 0.8 of a core keeps changing between one and two, and that stretches of 200 ms had left its background work to the other variants.

## What to try next

A node writes each frame into three buffers before the kernel's, about 1% of twelve nodes' CPU. A cache that kept a remote shard only from its second read would touch far less new memory. Neither would bring twelve nodes near 700 µs.
