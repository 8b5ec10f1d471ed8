# The simulation runs the HTTP server

## The problem

The simulation's agents called the gateway. Of the 345 bugs on record, 109 named `internal/server/httpapi`, which no seed ran.
The simulation had its own copy of the steps of a delivery, so it tested that copy. No seed had a batch, a tick, a pipelined request, a take-back or a large cluster.

## Where to cut

| option | what then runs | verdict |
|---|---|---|
| `net.Pipe`, or a buffered connection in memory | The server's path for systems without epoll. | Not built. That path has no poller, stamps or resets, and the bugs were there. |
| A second implementation of `socket.Conn` | `http1` and `httpapi`. | Not built. Parking, ticks and the dating of input after a stall would be written twice, and the simulation would again test its own copy. |
| gVisor's network stack | All of it, over real TCP. | Not built. It is a large dependency, and we would still have had to model Linux's joined stamps and epoll on top of it. |
| **A model of the system calls** | All of it, with the poller. | Built, in about 700 lines. |

Package `socket` now makes its system calls through `socket/kernel`. The simulation's build changes that one import, by the overlay that it already used.
An interface would have done the same, but would have moved each read's and write's arguments to the heap. This way the product has no switch and no indirect call.

A model can be wrong in the product's favour. So a test plays ten cases on it and on Linux: closes with unread input, resets after a shutdown, lost answers and full sockets. The two agreed at the first run.

## What the checker is told

Before, the simulation knew when a read was recorded again, because it made that call itself. Now it knows only what a watcher of the host would: when packets came, and when the node read and wrote.

- That is stricter in three ways. An upload that was never read whole must apply nothing. So must a commit without a key whose client had hung up. An answer that its client never read must end no stale read.
- It is looser in one. The last round of Raft before a small, late answer cannot be seen from outside. It is bounded by half of the time that the node had the request, or two thirds after a second, which follows from `Gateway.Late`.
  Wrapping the gateway would have shown the round, but the check would then rest on the product's word.

## Cost

Each row is 48 seeds on eight cores of their own, with the old and new builds in turn. The old is `42a5c23`. The new is about `8ca1a5a`, so it also has the other changes between those two. A seed is a different run in each.

| first seed | CPU seconds for each seed, old | new | requests for each seed, old | new |
|---|---|---|---|---|
| 1 | 5.4 | 5.8 | 3,970 | 2,910 |
| 101 | 3.9 | 4.9 | 2,970 | 2,880 |
| 201 | 5.0 | 4.9 | 3,800 | 2,460 |
| all | 4.8 | 5.2 | 3,580 | 2,750 |

So a seed costs 9% more, and makes 23% fewer requests.

## Past bugs as plants

Each is put back by one or two markers, and the figure is the seed that failed first, counted from 1. Several seeds run at once, so a slightly lower one may fail too.

| bug | seed |
|---|---|
| [paused-node-stale-write](bugs/paused-node-stale-write.md), [stalled-answer-outlives-accept](bugs/stalled-answer-outlives-accept.md), [warm-connection-hides-abandoned-download](bugs/warm-connection-hides-abandoned-download.md) | 1 |
| [retry-forgets-first-copy](bugs/retry-forgets-first-copy.md), [kb9-lost-answer](bugs/kb9-lost-answer.md), [pipelined-answer-never-taken-back](bugs/pipelined-answer-never-taken-back.md) | 3 |
| [kb10-node-dies-answering](bugs/kb10-node-dies-answering.md) | 6 |
| [pipelined-during-download](bugs/pipelined-during-download.md) | 19 |
| [shutdown-hides-unread-answer](bugs/shutdown-hides-unread-answer.md) | 28 |
| [blank-line-hides-pipelining](bugs/blank-line-hides-pipelining.md) | 48 |
| [lost-last-answer-stands](bugs/lost-last-answer-stands.md) | 114 |

[late-retry-overtakes-first-copy](bugs/late-retry-overtakes-first-copy.md) was not found in 60 seeds, and is no plant. Simulated code takes no time, so a first copy is probably always filed before its retry's round ends.

## What it found

| bug | |
|---|---|
| [lost-last-answer-stands](bugs/lost-last-answer-stands.md) | A blind write passed for half a second after a lost answer, if the request had said `Connection: close`. |
| [quick-retry-leaves-right-to-write](bugs/quick-retry-leaves-right-to-write.md) | In scope `commit`, a fetch still permitted a write after an accepted retry. |
| A shutdown and a close passed for proof of an unread answer, if the request had said `Connection: close`. | A stale commit was accepted. A node that needs proof now waits 100 ms before it ends its own stream. |
| A rejection for a named version listed one shard twice, once with an old `current`. | The leader merges two lists that it takes to be sorted, and one was not. No release had that code. |

It also met stalled-answer-outlives-accept while that was open, in 3 seeds of 180. One of those accepted a commit that the checker calls stale, though the bug was thought to break only the letter of rule 8.

## Wrong guesses

- **A commit that was pipelined behind its fetch was accepted, on clusters of one node.** We took that for a hole in dating, but the real program accepted 0 of 9,500. Simulated code takes no time,
  so the fetch had its place in the order at the very instant at which both requests came. A thread of the model now takes 1 to 512 µs to wake.
- **One failing seed did not repeat.** `socket.Reserve` made a slow real system call, during which the runtime may run another goroutine. It has moved into `socket/kernel` since.
- **That was not the only cause.** Seed 504 later gave four different logs in six runs. A stopping server closed its connections in the order of a map of pointers, and addresses differ between runs. With a list, six runs gave one log.
- **A timer's function ran outside its process**, so it would have run in a node that was paused or dead. With a poller that could start a whole batch. It now belongs to the process that set it.
- **Allowing every answer the stated 100 ms of a stall hid the plants of pipelining.** Five minutes of seeds found none of three. The allowance now holds only if a stall ended at the instant of the write.
- **The model's first record took its times from each host's wall clock**, which jumps. Most of the 17 failures in the first 48 seeds went when it used the monotonic clock.
