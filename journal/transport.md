# Transport: when to write, and when to give up

## Yielding before a write
Each lane to a peer has a queue and a goroutine that writes all that is in it. Go runs a woken goroutine next, so the
suspicion was that the writer leaves with one frame while other senders are about to add theirs.

`BenchmarkCalls` on 4 cores of a busy AMD EPYC, both ends in one process, without TLS, the two versions alternately.
Each cell is µs of CPU per call in three runs.

| callers, frame | write at once (`8db152f`) | yield once first (`ab44909`) |
|---|---|---|
| 1, 200 B | 98, 76, 89 | 86, 86, 68 |
| 16, 200 B | 14.2, 12.4, 13.7 | **7.8, 6.5, 6.9** |
| 256, 200 B | 3.8, 3.5, 3.5 | 3.8, 2.8, 3.2 |
| 16, 15 KB | 45, 36, 41 | 42, 34, 34 |

The yield stays. It halves the cost at middling load and a lone caller's round trip did not change (54 to 69 µs, against 54 to 67).
The first row is the lesson: a frame that travels alone costs twenty times one that travels in a crowd.
A timer to pace frames was not tried, since it would add to every read's latency on a small cluster.

## Beats instead of TCP's own timeouts
A connection into a black hole takes small writes for minutes, and after the network heals it waits out a retransmission
timer that has been doubling. `TCP_USER_TIMEOUT` would fix that, but only on Linux, and a frozen process's kernel
goes on acknowledging. So the receiver sends a byte twice a second and the sender gives up after two seconds without one.
That also runs on `testing/synctest`'s clock over pipes, so the tests of reconnection are exact.
Since `deb9e7f` beats are sent only in answer to frames, and a small frame is written by its sender; see [packets.md](packets.md) and [leader.md](leader.md).

## Refusing frames for a peer that is down
While dials fail, `Send` refuses at once, so that a read turns to another replica. The catch is a refusal that outlives
its cause. So a link redials every 25 ms only while frames are being refused, and otherwise forgets the failure; and a
peer's incoming connection clears it before that peer's first frame is delivered.

## One connection both ways
Frames first flowed one way, from the node that dialled, so that two nodes never had to agree on a connection. Since
`60a74d0` an answer uses the connection of its call, and both ends send beats. If both nodes dial at once, both send on the
one that the lower address dialled. See [scale.md](scale.md) for the reason, and for how little was measured.

## When TCP is backing off
Beats give up a connection after two seconds. A shorter cut is left to TCP, which retransmits after 0.2, 0.6, 1.4 and 3 s, on each connection by itself. So a node could be ready again while one of
its connections was not. In twelve runs of 24 cuts of half a second, an end of a connection heard nothing for over 1.1 s 38 times, 4 of them on the lane for bodies. A dial into a cut was as slow: the SYN is repeated after a second.

| option | |
|---|---|
| beats every 100 ms, and a shorter silence | Not built. A stall of the process would drop all of its connections, and 24 nodes would send 16,000 beats a second |
| `TCP_USER_TIMEOUT` | Not built. It ends a connection before there is a better one, and also one whose peer is only slow to read |
| `TCP_THIN_LINEAR_TIMEOUTS` | Not built. It holds only below four packets in flight, and a body is more |
| **ask the kernel every 100 ms whether it is retransmitting, dial if so, and change over if the dial gets through first** | A paused peer's kernel still acknowledges, so it is left alone. It needs Linux; elsewhere the beats remain |

Beside a dial that is unanswered, a short one is now made every 100 ms, and only the first to connect says hello. Seconds from the end of a cut until the node was ready, in runs side by side:

| | cuts | median | nine in ten | worst |
|---|---|---|---|---|
| before | 75 | 0.27 | 0.40 | 0.82 |
| after, three sets | 75 each | 0.22 to 0.23 | 0.26 to 0.28 | 0.32 to 0.38 |

The price is that frames on the old connection are lost, where TCP would have delivered them late. Every caller allows for that already, and needless rejections stayed at 8 to 19 in a run, against 10 to 21.
Random loss sets it off too, when a retransmission is itself lost. Eight connections with 50 frames a second for 20 s were replaced 0, 2, 15 and 65 times at 2, 5, 10 and 20% loss each way.
Waiting for the second retransmission made that 0, 0, 0 and 20, but each of those connections would then stand still for 600 ms, and cuts shorter than that would gain nothing.
