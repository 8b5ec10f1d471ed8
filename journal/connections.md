# What a connection costs

## The problem

[Proof by close](delivery.md) opens a connection for each rejection. With it, and the new HTTP server, an accept cost 835, 868 and 949 µs at `a6d2c06`, against 744, 758 and 917 at `42a5c23`.
One pair of profiles, at 737 and 791 µs, shows where the difference went. The figures are shares of the nodes' CPU.

| | `42a5c23` | after |
|---|---|---|
| accepting and closing connections | 0% | 1.9% |
| announcing written answers | 1.1% | 2.3% |
| finishing a read, which now looks up what it would replace | 0.5% | 1.8% |

A node announces once for each batch, so the second row pointed to more batches. The poller handed over all ready connections whenever the listener's queue had been emptied.
That was rare while connections lasted. Now it split many ticks into several batches, each with its own round and announcement.

## Options

Whole runs on a busy machine differ by more than any of these gains. So a throwaway build, which was not committed, had a switch for each change, and all three nodes drew the same random setting every 50 ms.
The figures are the change in CPU for each request, in percent, corrected for drift and for the number of requests in a slot. These histories were not checked.
The standard error is 0.5 on `closed` (45 s, 2,200 accepts/s) and 0.8 on `closed-new-connections` (30 s, 1,350 accepts/s).

| change | `closed` | new connections | kept? |
|---|---|---|---|
| A switch that does nothing. | +0.1 | −0.3 | |
| **A beat that finds new connections waits for them, and hands all over as one batch.** | −2.9 | −11.4 | yes |
| **The end of the stream shares the last answer's packet**, unless that answer owes proof. | −0.3 | −3.0 | no: built in `de7252c`, and taken out. A client that shut down and dropped a first fetch was then never noticed (0 of 40, against 13 of 40) |
| **Raw system calls to accept and close.** `unix.Accept4` also made a hidden `getsockopt`. | −0.7 | −1.7 | yes. The product also makes `epoll_ctl` raw, which had no switch |
| **A raw call for `TCP_INFO`.** | −0.6 | −1.0 | yes |
| **The count of unsent bytes comes from that call.** | 0.0 | −0.4 | yes, for its count alone: `ioctl`s for each accept fell from 3.1 to 0.6 |
| No `TCP_INFO` after a read of under 512 bytes. | −1.7 | −1.9 | no: it brings back [a needless rejection](bugs/own-commit-rejects-after-pause.md) |
| A connection whose deadline has passed waits for the next beat. | −1.3 | −1.8 | no: it delays each proof by up to a tick, and four earlier runs showed no gain. It deserves another look |
| A deadline reuses its timer. | −1.2 | −0.6 | no: earlier runs gave −2.1 to +0.6 |
| The timer that watches an answer is not stopped by the next request. | −0.2 | −1.3 | no |
| No second poll for hang-ups, if another goroutine has just made one. | −0.5 | 0.0 | no |
| Load a batch's connections into the cache before reading them. | −0.2 | −1.9 | no |
| The same before writing to them. | +0.3 | +0.1 | no |
| No peek at a new connection. | −0.2 | −2.1 | no: a late first request in several packets would be dated by its connection |
| `close` takes the socket out of the poller. | −0.5 | +0.4 | no |

## Together

Switched together, the four that were kept and the early end of the stream save 3.5 ± 0.5% on `closed`, and 12.7 ± 0.7% with new connections.
These are µs for each accept in alternating runs of the real builds, of 4 s each at `--scale 0.06 --loads 4`, with checked histories.

| | before | after |
|---|---|---|
| `closed` | 1,261, 1,224, 1,219 | 1,263, 1,210, 1,145 |
| `closed-new-connections` | 1,735, 1,582, 1,651 | 1,507, 1,406; the third was cut short |

So a new connection for each request adds about 220 µs to an accept at that load, where it added about 420. On `closed`, less than half of the loss is won back.
At 700 accepts/s the nodes make 71 system calls for each accept, where they made 78.

## Wrong guesses

- **The first runs showed no gain for sharing a batch**: −0.4 ± 0.6 on `closed`. A read then took 17 ms at the median, on a machine and disk that others were using.
  Probably the split batches then shared their rounds anyway. Measure batching only where rounds are quick.
- **Timers and cold connections looked like the cost**, and neither showed reliably.
- **Fewer system calls are not less CPU.** The `ioctl`s were 3% of the calls, and their removal cannot be seen in the time.

The look-up of what a fetch would replace was left alone. Nothing was timed at the peak, under TLS, or on more than three nodes.
