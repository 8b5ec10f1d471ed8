# The request path: steps, states and loops

[A later change](loops.md) keeps commits in their batch.

Chosen: **a batch takes all its requests through one step before the next, a request waits in a named state, and each commit gets a batch of its own.**
The first design was a loop that owns its connections and serves on the poller's goroutine. Its scheduling was built, and [gained nothing](#loops).

## Where the CPU went

These are µs for each accept, from `perf` on three nodes that were nearly saturated by the `closed` workload. The machine was busy, so both columns are scaled to make the kernel's sending of answers equal.
Each sample is counted once, so a purpose's allocations are under "allocation". "Least" is our estimate, guided by a prototype that has no elections, recovery, tokens or admission.

| purpose | `02e449b` | near `0aa0f67` | least |
|---|---|---|---|
| sending answers | 136 | 132 | 132 |
| receiving requests | 28 | 29 | 25 |
| accepting and closing, for proofs | 23 | 22 | 18 |
| polling, and questions to TCP | 25 | 18 | 10 |
| connections, batches and exchanges | 93 | 71 | 15 |
| parsing and identifying | 22 | 17 | 5 |
| a read's bookkeeping, admission and metrics | 77 | 47 | 10 |
| finding bodies | 65 | 21 | 5 |
| hashes and deltas | 36 | 31 | 24 |
| sessions' views, and judging | 50 | 50 | 10 |
| submitting, sent sets, the sequencer and Raft | 45 | 40 | 13 |
| messages between nodes | 57 | 46 | 10 |
| syncs | 50 | 43 | 20 |
| writing the log and blobs | 33 | 38 | 8 |
| replicas and the database | 41 | 43 | 13 |
| allocation and collection | 49 | 37 | 0 |
| the first touch of memory, which ends as a node warms up | 39 | 27 | 0 |
| Go's scheduler, and the rest | 47 | 59 | 5 |
| in all | 916 | 771 | 323 |

The largest gap that is left in the edge has no peak. Of its 71 µs no function has more than 4.5, and most have about 1, which is 100 ns for each request: a cache miss.
A request passes through an exchange of 2,320 bytes, three objects for its connection, and a receipt of 240 bytes that is copied five times. It does so in five loops, and changes core between two of them.
[Prefetching](system-calls.md#memory-and-timers) hid about a third of those misses. The rest go only if there is less to touch, and one core touches it.

The [waits](ticks.md#a-short-tick-on-an-idle-host) say the same. Of a read's 3.2 ms, the disk takes 0.35. A round passes through the poller, a worker, a link's reader, the peer, the log's writer and the segment's writer, and back.

## Steps

We had blamed the size of a request's record. A closer profile showed about 45 misses for each request, and many were elsewhere: in the admission's tables, the arena's, and a string that held the connection's last `Host`.
Each step also ran once between two system calls, or two commits, which probably pushed its code out of the cache. `432b793` changed the order of the work, and left the records as they are.

| change | where it shows | before | after |
|---|---|---|---|
| A batch receives all its requests into one inbox, and then parses them. Each step prefetches for the three requests that follow, and not once for the whole batch. | `httpapi`, `http1` and `socket` | 76.1 | 56.6 |
| A round looks up its reads together, after it has prefetched their lines and chunks in the arena. `Remote` no longer loads a replica's position. | `gateway`, `replica`, `arena` and `sequencer` | 39.0 | 22.1 |
| A connection remembers where its session's counts are, and prefetches them. | `admission` | 9.8 | 4.0 |
| The node remembers one checked `Host`, and not one for each connection. | `identity` | 7.6 | 4.4 |
| | the whole profile | 777 | 718 |

These are µs for each accept in one pair of profiles on a busy machine, at `--scale 0.3 --loads 3` on four cores, scaled like the first table. The changes were made together, so the rows only say where the time went from.

Two more were profiled later, on a machine that was busier still. Posts that follow each other now share their memory, which took settling from 5.3 to 3.4 µs.
Prefetching 512 bytes of each page of the next body did not change the kernel's copy (2.2 and 2.1% of the profile), and was not committed.

A request's record stays in a pool. In its connection it would be as cold as that is, since an agent thinks for half a second, and 100,000 idle connections would take 240 MB more. That is reasoning, and was not measured.

## Loops

`31800ae` has five variants, and all three nodes change between them four times a second. In each, a batch has no goroutine while its round is in Raft.
Each load is one run of 28 s on a quiet machine, with 12 cores for three nodes and a checked history. A cell has all the nodes' CPU for each read in µs, and a read's mean time in the node in ms.

| variant | load 0.5 | load 2 | load 5 |
|---|---|---|---|
| The poller hands each batch to a worker, as before. | 108.7 ± 2.0; 3.6 | 71.2 ± 2.5; 14.8 | 77.3 ± 2.3; 24.4 |
| The poller serves the first batch itself. | 108.4 ± 2.7; 3.7 | 72.8 ± 1.7; 16.9 | 74.0 ± 1.6; 25.4 |
| That, and it is the only loop. | 101.1 ± 1.2; 4.9 | 112.9 ± 7.3; 41.5 | 110.8 ± 5.1; 59.4 |
| That, with two loops at most. | 105.5 ± 1.5; 3.7 | 75.8 ± 2.7; 25.8 | 81.1 ± 2.7; 37.8 |
| **As the first, and each commit gets a batch of its own.** | 102.4 ± 1.5; 3.6 | 69.6 ± 1.8; 13.3 | 77.6 ± 2.1; 23.8 |

A variant that cannot keep up leaves a backlog to the next, so the times at loads 2 and 5 are all too long. One loop served 50,000 reads a second where the first variant served 133,000.

We had expected 50 µs and 0.4 ms from the poller's serving. But a goroutine that wakes a worker and then sleeps already leaves that worker its thread, and the hand-over took only 1.8 µs of an accept.
Nor would a loop keep its requests in its cache: a batch's answers put 2 MB through a cache of 1 MB. So loops with their own epoll instances were not built, and the descriptors keep their locks.

## Waiting

Any code that was about to block used to call `wait.Before`, which found the request in its context and moved the rest of the batch away. There were about 45 such calls, down to RPCs and replicas. Most were there for commits.

| way to delete it | |
|---|---|
| A commit tries in its batch, fails with "would wait", and starts again. | About 100 calls in a commit take a context. Each would need a form that cannot wait. On paper only. |
| The same calls, with the request as a parameter. | Only the spelling would change. On paper only. |
| **Each commit gets a batch of its own, and may block anywhere.** | `f759045` |

We had guessed that the last would cost 10 to 25 µs for each accept, for two more wake-ups. The table shows no cost, within an error of about that size.
A commit is now judged while its tick's reads are in Raft, so they no longer wait for it. It mostly goes to the leader with the next tick's reads, and so takes about a tick longer. An attempt has one commit and about eight reads.

Only a read's own steps still know that they share a goroutine, through `gateway.Sharer`. So do the socket and the look-up of a token, through their own interfaces.
Those waits hand the rest of the batch on, and keep their goroutine. To make states of them would mean a second, resumable form of each step, for requests that are rare.

Before the calls were deleted, a scratch build logged each one that was reached by a request which had not left its batch. The tests of `httpapi` and 24 seeds logged only a test's own stub.

## Whole runs

`ac03823` was run alternately with a build that added only this file's changes, on four cores of an overloaded machine. It took 1,138, 1,226 and 1,255 µs for each accept, and the new build 1,250 and 1,172. Its third run was cut short.
That shows neither a gain nor a loss. A profile after `f759045` had 74 µs in the first row of the table of steps, against 57 before it, but on a much busier machine.
So giving commits their own batches may have taken back part of that gain. Only runs on a quiet machine can settle it.

## The slow paths

These are the extra µs for each accept in one profile of each workload at `432b793`, on the same scale.

| TLS with tokens | | a new connection for each request | |
|---|---|---|---|
| 0.27 handshakes, of which the key exchange is 45 and the signature 13 | 105 | `close` and `shutdown` | 115 |
| sealing answers, and the copy that `crypto/tls` makes first | 73 | two `epoll_ctl` | 55 |
| opening requests, and growing each new connection's buffer | 33 | `accept4` | 45 |
| the farewell | 8 | asking how the connection ended | 20 |
| growing stacks | 7 | timers and allocation | 25 |

Handshakes now run on workers, whose stacks have grown already. A client that has closed as it was asked to gets no farewell. Those aim at the last two rows on the left, and were not timed.

The aim of 80 µs for TLS is out of reach with `crypto/tls`, since the cipher and its copies alone take more. Resumption is on, but in TLS 1.3 it saves only the signature, and the swarm does not use it.
Leaving out the post-quantum half of the key exchange would save about 20 µs, and we would not weaken a default for that. The kernel's TLS would spare the copy, and has not been tried.
