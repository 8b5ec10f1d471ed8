# One path for every request, and one timer

## The problem

At `3862369` a read had two paths. Plain GETs were served in [batches](batches.md). All else (TLS, commits, a remote replica, a full socket)
took a goroutine of its own, through a second copy of the token check, the lookup and the rule "look for a hang-up, announce, write".
A made-up 429 moved a request from the first path to the second. A request also waited for three timers: the poller's, the gateway's and the leader's.

The aim was one path, one timer, and 24,000 accepts/s at 450 µs each. The first two were reached. The third was not: see [the last section](#what-it-came-to).

## Three ways to have one path

| design | for | against | |
|---|---|---|---|
| A goroutine for each connection | It is the plainest code. | It cost about a sixth more than batches when [both were built](batches.md#how-it-was-measured). | not built again |
| A coroutine for each request (`iter.Pull`), driven by the batch | Steps are plain blocking code, and no thread is woken. | Each request keeps a stack, which goes cold during its round. That was most of what batches had saved. | on paper only |
| **A batch that a request can keep** | Steps are plain blocking code, and the usual request has no stack. | Every place that blocks must say so first. | built, `467aae8` |

The usual way out of a batch is for the slow request to leave. It must then start again or be written as a state machine, and that is how the second path arose.
We turned it round. A request that is about to block calls `wait.Before`, and *the rest of the batch* moves to another goroutine. The slow request keeps
the stack that it is on, and carries on as a batch of one. `batch.serve` can be entered at any point, since all of its state is in its queues.
A forgotten `wait.Before` makes a batch slow, but not wrong. It has [since been deleted](one-loop.md#waiting).

TLS and commits then needed nothing of their own: a commit joins the same round as the reads beside it.

## Who waits, and where

With the leader's pace removed, Raft ran free at about 1,000 rounds a second. That was a wrong guess: we had expected the gateways' tick to set the number of rounds.
But three gateways tick out of step, and each submission got a round, three syncs and a dozen wake-ups to itself. The peak cost 971 to 1,136 µs an accept, against 784 before.
A tick of 6 ms (972 µs) and batches of 256 (1,012 µs) changed nothing, which showed that the rounds were the cost.

Two remedies were built. In one, a gateway's next tick **follows** its answers, so that it has one submission out at a time (`aacd32e`).
In the other, the leader **gathers**: it waits up to 2.5 ms for the gateways whose tick is about to come.
These are single runs in one sitting, on a quiet machine with 12 cores for three nodes, and closed-loop agents:

| tick | gathers | load 1: µs an accept | median read, ms | load 4: accepts/s | µs an accept |
|---|---|---|---|---|---|
| fixed, 3.5 ms | no | 929 | 7.1 | 13,876 | 779 |
| follows, up to 10 ms | yes | 826 | 11.5 | 13,504 | 743 |
| follows, up to 6 ms | no | 826 | 7.1 | 14,718 | 725 |
| follows, with `--procs 12` | yes | 698 | 9.8 | 14,417 | 658 |
| **fixed, 3.5 ms** | **yes** | **734** | **7.4** | **16,225** | **659** |

Gathering costs little time, because gateways that get their verdicts together begin their next tick together. Following was removed in `0ca729c`.

## The optimum is flat

A scratch build changed its constants between runs of 6 s on one cluster, at load 2. The unchanged constants were run again between the others.
Each block is one cluster. A cluster gets cheaper during its first minute, so compare a row with the nearest unchanged one.

| change | accepts/s | µs an accept | read p50 / p99, ms |
|---|---|---|---|
| none | 10,970 | 808 | 13.2 / 33.4 |
| four batches in Raft, not two | 11,232 | 773 | 11.9 / 36.9 |
| 0.25 ms of timer slack, not 2 | 11,826 | 747 | 10.0 / 32.1 |
| no gathering | 11,724 | 771 | 10.2 / 29.7 |
| none | 11,448 | 738 | 11.0 / 26.9 |
| 12 cores for each node, not governed | 11,058 | 781 | 11.5 / 34.1 |
| 4 cores for each node | 11,524 | 683 | 10.8 / 25.3 |
| | | | |
| none | 11,410 | 695 | 10.6 / 20.0 |
| a tick of 2 ms | 12,281 | 698 | 9.2 / 22.5 |
| a tick of 5 ms | 11,408 | 674 | 12.9 / 25.3 |
| batches of 32, not 64 | 12,028 | 681 | 10.0 / 20.0 |
| none | 11,999 | 611 | 9.8 / 19.6 |
| batches of 256 | 11,199 | 639 | 12.7 / 23.4 |
| cache every body, and borrow no buffer | 11,068, 10,974 | 715, 697 | 11.2 / 39.9, 10.8 / 26.9 |
| | | | |
| none | 11,457 | 682 | 10.4 / 20.4 |
| four batches, gathering for 1.2 ms | 12,309 | 620 | 9.6 / 18.8 |
| more spare cores | 12,238 | 629 | 9.4 / 18.4 |
| four batches, 0.5 ms of slack | 11,909 | 677 | 8.7 / 16.4 |
| none | 12,335 | 589 | 9.8 / 18.8 |
| three batches, a tick of 2.5 ms, 1 ms of slack | 12,544 | 644 | 8.2 / 17.0 |
| `GOGC=300` | 12,064 | 593 | 9.6 / 17.4 |

Shorter timers buy 1 to 2 ms for 5 to 15% more CPU, and nothing is clearly cheaper than what we have. Nothing was changed.
We had blamed a worse p99 on borrowed buffers and on the smaller heap. Neither guess held.

## What it came to

[Performance](../docs/performance.md) has the figures beside the released build's. In a profile at the peak, sending to agents is 23%, receiving from them 5%,
reading bodies from the page cache 10%, following the log 4.5%, and SHA-256 2%. Nothing else is over 2%.

Sending a body without copying it was not built: the copy is 1.6% of the CPU, and the rest of a send is TCP.
The floor, which tracks nothing, takes 309 to 370 µs on this machine. So 450 µs would leave about 100 for the order, three copies on disk and every check.
