# What a request asks of the kernel

## The problem

A request needs two system calls, and made about five. Its connection was also cold each time that the node touched it, and a miss takes 200 to 450 ns on these machines.
Most of the other calls are evidence of when a request arrived, or of whether its answer did. So each one that goes needs an argument.

Whole runs on a busy machine differ by more than any one of these gains. The figures are therefore from pairs of `perf` profiles of three nodes on the `closed` workload,
scaled so that the kernel's sending of answers, which no change touched, takes 115 µs for each accept. An accept is about 10.5 requests.

## The calls that went, and why that is safe

**`TCP_INFO` after each read** (12 µs, now 2.7). The kernel's stamp is that of the last packet that it joined. After a stall it can be trusted only if the read took one packet,
and the kernel counts only a whole connection's packets. The node used to note that count after every read.

It now keeps a lower bound: a read that follows an empty socket has taken at least one new packet. It asks the kernel only when a date depends on the answer.
If the kernel's count equals the bound, every read since the last question took exactly one packet. Otherwise the request is dated at the start of the stall, which can only reject.
So no accept depends on when the node asks. Only needless rejections do, and [one such bug](bugs/own-commit-rejects-after-pause.md) came from a count that never caught up.
The node therefore asks after each request that has a body, or a head of over 1,100 bytes. [An earlier try](connections.md) went by the size of the read, and missed small uploads in two packets.

What is left is a short head that came in pieces, or a packet that came twice. Until that connection's next commit, a request in a stall is then dated at the stall's start.
A client that splits short heads splits its commits too, so those were never dated exactly. The planted bug `joined-packets-pass-for-one` shows that the simulation judges this.
100 seeds did not find it until a client was added that fetches between two packets at a paused node. Then the 13th did.

That call also told how many bytes were unsent. An `ioctl` now does so whenever 64 KiB have been written since the last question, as it did before that call existed. It adds 1.6 µs.

**Three `setsockopt` for each connection.** A connection inherits them from its listener, unless that is a multipath one, so the whole module turns those off.

**A `ppoll` after a connection's last answer.** It asked whether the connection was over. That cannot be so without an event of the poller's, so the node asks only once it has had one.

**Two reads of each request under TLS** (20 µs). A read that was refused without a system call made the node forget that the socket was empty.
The next look for a pipelined request then asked the kernel, and parking the connection asked again. TLS now relies on the last poll, as plain connections always have.

## The calls that stay

| for each request | calls | why |
|---|---|---|
| `sendmsg` and `recvmsg` | 2.1 | The request and its answer. |
| `epoll_pwait` | 0.35 | Part is Go's own. The rest shows that a client has not hung up, as of 100 µs before its answer. An older poll would widen that window, and save at most 4 µs, since the events must be taken some time. |
| `ioctl` | 0.2 | Unsent bytes, and whether an answer was acknowledged within 0.5 s. |
| `getsockopt` | 0.17 | One for each commit, and two for each proof by close. |
| messages between nodes, syncs and the scheduler | 0.5 | They come with a round, and not with a request. |
| accepting and closing | 0.15 | Proof by close. |

## Memory and timers

| change | µs for each accept | |
|---|---|---|
| A batch prefetches its connections before it reads them, and again with its requests after the round. A connection holds its watched read in its own memory. | −25 to −30, of which the prefetching takes back 2.6 | It shows as a few µs in each of a dozen steps. [An earlier try](connections.md) gained nothing, with batches of a few requests. |
| It takes the next request's record from the pool before the system call that reads the request, and prefetches that. After the round it also prefetches the buffers of heads and receipts. | about −12 | |
| Watched answers share one timer for each 4 ms. A connection is listed once in 0.5 s, and its other answers only note a time. | −6 | A lost answer is noticed up to 4 ms later. |
| A connection whose deadline has passed waits for the next beat, and its proof goes with the next batch's sent set. | −10 | A proof takes 10 ms, and now up to two ticks more. An idle node has no tick, and announces at once. |
| Under TLS a body is sealed where it lies, and its last record is written from there. | about −15 | It was copied twice more. The head is now a record of its own, unless the whole answer is under 4 KiB. |

The rows overlap, since a step that is quicker may be so for either reason. [The whole profile](one-loop.md#where-the-cpu-went) has their sum.

Fewer fetches cannot ask for proof. Only those that would replace a read of another version do, which is one for each stale shard of a rejection, and the rule demands each of them.
There were 0.27 for each accept. One took about 120 µs of the nodes' CPU, and now takes about 80.

## Wrong guesses

- **"A connection inherits its listener's options."** Not one that was already waiting when the listener got them. Two tests showed that at once: such a connection had no stamps, and no limit on unsent bytes,
  so an abandoned download counted as delivered. A node that restarts is dialled in just that moment. Connections now get the options themselves until the queue has first been empty.
- **"The profile's gain is the cluster's."** Before the second row, a profile showed a tenth less CPU. Three alternating runs at saturation on a quiet machine showed 3% less for each attempt: 703, 644 and 765 µs, against 725, 663 and 784.
  We did not find the rest. Prefetching may gain less where the caches are not shared with other work.
- **"A GET's allocations matter."** It makes two, for its URL and its session's name, which the gateway may keep. They take under 3 µs for each accept, and were left.

## The slow paths

These are µs for each accept in three alternating runs with checked histories, on 5 cores of a quiet machine at `--scale 0.3 --loads 3`. The second build also has other work of the same time, such as the arena.

| | `f79c556` | `1d3965c` |
|---|---|---|
| `closed` | 842, 703, 816 | 869, 659, 812 |
| a new connection for each request | 1,318, 1,143, 1,341 | 1,151, 1,073, 1,264 |
| TLS with tokens | 1,182, 931, 1,260 | 875, 1,149, 1,039 |

The host's speed changed by a fifth between runs, so the first row shows no gain. Set against the swarm's own CPU in the same run, it shows 7%.
New connections add 282 to 452 µs, where they added 440 to 525. Most of what is left is the kernel's: `shutdown`, `close`, `accept4` and two `epoll_ctl`. TLS adds 6 to 490, where it added 228 to 444, which settles nothing.
