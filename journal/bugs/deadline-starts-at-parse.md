# deadline-starts-at-parse

Status: fixed.

**Found by** the independent test of the core under overload and faults, by a model.

**How it showed.** With no majority, a node stalled for 0.5 s as requests came. They got 503 after 4.3 s.

**Cause.** The deadline was counted from the parsing of the head, and again from the reading of the body. The time that either had lain in the socket was added to the 3.8 s.
That fits the [late answers on full cores](../promises.md#on-the-released-build), but has not been shown to be their only cause.

**Fix.** A request's time counts from its arrival. It stops only while the node waits for the client, and goes on from the time at which the socket says that the last bytes came.
No stall takes the last quarter of the time, or a node that resumes would refuse all that it could now serve. A request whose deadline is far from that of its batch's round leaves the batch.

**What lost.** Counting from the first byte alone would charge a slow client's time to the node. A pipelined request has the date of the one ahead of it, however old, so it counts from when it is taken up.

**Cost.** A request that has lain in the socket has less time to ride out a failover. A request reads the clock once more if it has a body.

**Test.** `TestOnlyTheClientsOwnTimeDelaysItsAnswer` in `internal/server/httpapi`.
