# One goroutine for a round

This is a design. It has not been built, and its gains are estimates.

## Where the CPU goes now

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

## The design

**A loop owns connections.** It is one goroutine with its own epoll instance. A node starts with one, and deals new connections to another when those that it has are over 70% busy.
A loop never blocks, so it needs no `GoAlone`, no lock on a descriptor, and no atomic state for a direction. Each turn does this:

1. Poll, and date what has come. A turn that is late is the stall that the pulse now looks for.
2. Take verdicts, and the results of side work. Write those answers, send the sent set, and settle.
3. Read and parse new requests, and add their operations to the next submission.
4. Send that if the tick has come. Run the checks that are due, from one wheel of slots.

**A connection is one record, and holds its request.** HTTP/1.1 serves one at a time, so no pool is needed. The records lie in an array that is indexed by descriptor, at about four cache lines each.
One has the state, the arrival, the two IDs, the request ID, the pin in the arena, the admission's slot, and a `delivery.Answer`. Names are offsets into the turn's buffer of operations, and are copied only by whoever keeps one.
What is rare hangs off one pointer: TLS, pending input, a body, a tunnel, further watched reads.

**Waiting is a state.** These are all that the present code has: for more input, for room to write, for admission, for a turn, for a token or the settings, for the round, for content from another node, for a second record, and for a fate.
Each names the event that ends it, and has a deadline in the wheel. `core/arrival` and `core/delivery` already take facts and return steps, so they stay as they are.

**Side work leaves the loop as a call, and comes back as an event.** That is for whatever may block or take over about 100 µs: a handshake, a large body's hash or delta, a listing, a view from another node or a disk, an operator's route.
It runs today's blocking code on a worker, and returns an answer's parts and receipts. It never touches the socket. So there is still one path, since only the loop parses, writes and settles.

**The first loop also owns the peers' sockets and Raft.** It steps messages as it reads them, and orders its own submission without encoding it. Syncs run on one goroutine beside it, which writes the segment itself and wakes the loop through an eventfd.
A follower's read then has two hand-overs, both for syncs, where it has about twelve.

## What can go wrong

- **Load must not cause an election.** With Raft on a loop that serves agents, a turn must be bounded: 64 requests, and then peers again. A member of a large cluster should give agents to other loops.
- **One loop is one core.** `GOMAXPROCS=1` saved a quarter of the CPU at a third of the peak, and collapsed at saturation. A second loop must come before that, and connections must be able to move, since agents keep theirs for hours.
- **A turn that is long is a blind spell.** Sending 64 answers takes 0.8 ms, so the poll for hang-ups has to stay inside step 2.
- **Commits are still blocking code**, with a dozen places that may wait. The usual one takes none of them. It should try on the loop and fail with "would wait", to start again as side work. It must then have no effect before its operation is submitted.
- **`crypto/tls` cannot resume a write.** The loop must seal into memory, and keep what the socket does not take.
- **The simulation runs this code against a model kernel.** That needs an eventfd, and peers' sockets are not in that model yet.

## The order

| step | expected µs for each accept |
|---|---|
| 1. Replace `wait.Before` by explicit states, and side work by calls, with today's batches. Every test and planted bug must still hold. | 0 |
| 2. Fold the exchange and the three objects of a connection into one record, and pass receipts by index. | −60 |
| 3. Let the poller's goroutine serve, and take verdicts as events. Delete the workers' batches, the lobbies and the descriptors' locks. | −50, and 0.4 ms |
| 4. Move the peers' sockets and Raft onto the first loop, and give the log one writer. | −60, and 0.8 ms |

That would leave about 600 on this table's scale, and 575 once warm. The rest of the way to the last column is in sessions, replicas and storage.
