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

## Refusing frames for a peer that is down
While dials fail, `Send` refuses at once, so that a read turns to another replica. The catch is a refusal that outlives
its cause. So a link redials every 25 ms only while frames are being refused, and otherwise forgets the failure; and a
peer's incoming connection clears it before that peer's first frame is delivered.

## One connection both ways
Frames first flowed one way, from the node that dialled, so that two nodes never had to agree on a connection. Since
`60a74d0` an answer uses the connection of its call, and both ends send beats. If both nodes dial at once, both send on the
one that the lower address dialled. See [scale.md](scale.md) for the reason, and for how little was measured.
