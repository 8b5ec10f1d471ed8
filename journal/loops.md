# Loops, and what a request costs above the round

[Later changes](shared-poller.md) took the poller's lock off an answer's path, and gave [MCP's reads](repeated-posts.md) a precedent too.

Chosen: **batches stay, on any goroutine. A commit is a state in its batch, a GET that repeats its connection's last is not parsed, and an answer is written as soon as it is composed.**
A few fixed loops that own the connections were built for [the second time](one-loop.md#loops), and again gained nothing.

## The problem
A flat prototype of our design spent 26 µs of an accept on HTTP, admission and metrics, and 6 in Go's scheduler. The product spent 119 and 52.
In the prototype two loops own the connections, so the plan was to rewrite the server in that shape.

All figures here are for three nodes on four cores, with a third of the benchmark's agents, in runs of 5 or 6 s with checked histories. The host was busy, and one build mostly varied by 8% between runs, and once by half.
So a step's gain is read from its rows of a profile, beside the kernel's sending, which no step changed. An accept is about nine reads and 1.2 commits.

## Is it the loops?
The guess was that a request's memory stays in one core's cache if one thread owns its connection. Two experiments say no.

Each node was pinned to a core of its own, which is more than any loop could achieve. These are µs for each accept, in one pair of profiles at load 1.5.

| | sending | receiving | polling | the edge | the scheduler | in all |
|---|---|---|---|---|---|---|
| free | 153 | 25 | 15 | 134 | 80 | 1,019 |
| pinned | 163 | 26 | 15 | 131 | 70 | 999 |

Then the commit "Try: give each connection to one of a few fixed loops" served every batch of a connection on one goroutine, before and after its round. The loops shared the poller. It ran three times in turn.

| | µs an accept | accepts a second | commit p99, ms |
|---|---|---|---|
| **any goroutine** | 694, 638, 668 | 4,757, 4,951, 4,867 | 43, 41, 48 |
| two loops | 641, 688, 641 | 4,999, 4,760, 4,931 | 41, 55, 43 |
| two loops, each locked to a thread | 694, 667, 677 | 4,108, 4,637, 4,621 | 126, 44, 43 |

A batch's answers put a megabyte through a cache of that size, and the kernel, Raft and the replicas use the same cores in between. So we think that memory is cold whoever touched it last.
Fixed loops also need a number. A node at the peak has 23 requests in a tick, which one goroutine should serve, and a full node of 32 cores needs 20. Batches follow that by themselves.

The prototype is cheaper because it does less for each request. So that is what changed.

## What each step gained

| step | where it shows | before | after | |
|---|---|---|---|---|
| A commit is judged in its batch, joins its round, and is parked with no goroutine. | the whole | 786 | 813 | Nothing by itself, since its roll call still left the batch. With [the marks](marks.md), the median commit is within 0.4 ms of the median read. It was twice that read. |
| A GET repeats its connection's last. | parsing, routing and identifying | 25 | 13 | What is left is mostly the commits'. |
| The clock is read 13 times less for each read, and a write has a deadline only once it waits. | | | | It was not profiled apart. With the step above, the edge went from 118 to 90. |
| An answer is written as soon as it is composed. | the edge | 90 | 85 | That is within the noise. It removes a state, and lets MCP's answers share one buffer. |
| [The records of TLS](tls-records.md) are framed here. | records and receiving | 176 | 110 | It was taken out again. |

### A precedent
A connection keeps a keyed hash of its last plain GET without the shard's name, and what that head came to. A GET with the same hash goes straight to admission.
Its token is still looked up, the naming's count is compared, and its rights are checked for the new name. A head that came through a proxy, has a query, a condition or a trace, or has anything behind it is parsed as before.

To keep the head's bytes would need no hash, but up to a kilobyte for each idle connection. A second, flat path for plain GETs was estimated to save 15 µs more, and would have had every step twice. Neither was built.

## How far input has been filed
[A mark](marks.md) needs the time before which all input has been parsed. Its first form looked for each place where input can lie, and missed two.
Now the poller opens a connection at any event, and only its server closes it again, at a moment when the socket, TLS and the buffers are all empty. The time is that of the earliest open connection. It costs about 1 µs of an accept.

## MCP
Three searches of every post, for `cancelled`, `toolCallId` and `idempotency_key`, took 27 µs. Go's search is vectored only while its first byte is rare, and `c`, `"` and `i` are not. A small post is now parsed first, and the other two begin at a rare byte.
Hashing a post's sender twice took 10, and is skipped unless the cluster has a naming. A short post's packets are no longer counted.

We guessed that one warm buffer for a batch's answers would halve the escaping. It took 32 µs before and 33 after: the time is in reading the content.
At equal load MCP still took 374 µs more than plain HTTP in one pair of profiles. About 130 of that was the roll call, which its commits then held, 61 decoding, 33 escaping, and 30 parsing and identifying heads that have no precedent.

## Two mistakes that the race detector found
A parked commit is already being sent by another goroutine, which looks whether its client has left. Under TLS that look reads the connection, and the batch was still using it. They now share a lock until the batch has let go.
The first form of that cure asked a finished commit what it waited for, when its memory could be another's. That could have parked an answered request for good. Both passed every test without the detector.

## Whole runs
These are single runs in turn at load 3.2, of `8bccbbd2` and of the build with all of this and the changes beneath the round. A profiled run of the same new build took 826 µs a few minutes later, so trust only the direction.
The new build still framed the records of TLS itself, so add about 70 µs to its row for TLS.

| | µs an accept | accepts a second | median read and commit, ms |
|---|---|---|---|
| plain HTTP | 847, then 548 | 4,247, then 5,761 | 14.5 and 30.9, then 8.9 and 9.0 |
| TLS and tokens | 1,111, then 666 | 3,392, then 5,130 | 24.3 and 48.7, then 10.8 and 11.2 |
| MCP, which fills the swarm's cores | 1,397, then 1,024 | 2,462, then 3,503 | 39.1 and 66.8, then 24.8 and 44.9 |

## What is left
The edge takes 85 to 89 µs, against the prototype's 26. No function has more than 4. About 7 are questions to TCP that the prototype does not ask, and about 12 are the prefetching and clearing of a request's 3 KB.

Sending takes 130 in both. Half of it is the client's side of loopback, with its wake-up, and 20 are the copy and its pages. [Earlier attempts](ticks.md#the-largest-cost-sending-to-agents) moved none of it, and pinning did not either.
