# Waits that are not work

Chosen: **an answer looks at its own socket and not at the poller's, only Go's monitor has slack on its timers, threads take turns of 0.3 ms, and a busy node's tick is 2 ms.**

## The problem
At 3.2 times the peak a read took 11 to 14 ms, though [a fifth of the cores were idle](full-scale.md). Its own work is under 0.1 ms.
A scratch build timed the stages of every sixteenth read, and changed variants every 0.8 s on all nodes at once, so that each variant met the same host.
A cell is a mean and a p99 in ms, and the median of six such spells. Every run had a checked history.

| in the kernel, until its batch reads it | parsing | the round | until its batch runs again | the answers ahead of it | in all |
|---|---|---|---|---|---|
| 3.9 / 12.0 | 0.7 / 4.7 | 5.1 / 9.9 | 1.1 / 4.4 | 1.5 / 8.9 | 12.1 / 23.5 |

That is three nodes on ten cores at 0.8 of the scale, while the machine's other cores were full. With a tick of 3.5 ms the first cell should be 1.8, and the last but one 0.6.

## The poller's lock
Each answer first looks whether its client has hung up. It did that by polling all the node's sockets, unless that had been done within 100 µs.
An execution trace showed that one node's goroutines waited 800 ms for locks in 700 ms, and 83% of that was the poller's. A profile showed only 3 µs of an accept there, since waiting takes no CPU.

| design | |
|---|---|
| Try the lock, and go on without a poll if it is held. | Its holder may be off its core for milliseconds, and the look would then be that old. On paper only. |
| A second epoll instance that reports only hang-ups. | It needs no lock, but two more calls for each connection. On paper only. |
| **One `ppoll` of the answer's own socket.** | It is exact, where a poll could be 100 µs old. The poller is asked only if something has come. |

[We had once replaced that call by the poll](system-calls.md), to save CPU. It takes 13 µs of an accept, but about 9 of those are misses on the socket that the send would have had.
Sending and polling together took 5.5 times as long as receiving, both before and after. The answers ahead of a read fell from 1.5 / 8.9 to 0.8 / 5.5.

The whole read did not get quicker in that pair of runs. Its wait moved to the stage before, for the reason in the next section.

## A busy machine misleads
A trace of the kernel's scheduler showed 1.7 threads waiting for a core, on average, while others of the ten were idle. Of 5,400 runs only 29 began on another core than the one that they had waited for.
We think that Linux had stopped looking for an idle core, as it does once all those that share a cache are 85% busy. Here that is all 32, and other work filled the rest.
So waits that are measured on a share of a full machine are not those of an idle one. The last table below had 26 cores to itself.

## Slack and turns
[Two ms of slack on timers](cores.md#slack-on-timers-and-cgo) was meant for Go's monitor, and every thread had it. But a thread that finds a goroutine to steal first sleeps for 3 µs, and Go wakes no other thread meanwhile.
[An earlier try](ticks.md#a-short-tick-on-an-idle-host) gave up because a thread needs a privilege to change another's slack. Now each worker gives up its own.
Linux also lets a thread ask for shorter turns on a core. Each cell is a read's mean and p99 in ms, and the µs of CPU for each read.

| | at the peak | at 3.2 times the peak | the same, after the change to the poller |
|---|---|---|---|
| as before | 4.0 / 8.8; 98 | 12.1 / 23.5; 69 | 12.6 / 28.2; 69 |
| turns of 0.3 ms | 3.9 / 7.5; 96 | 12.2 / 23.9; 67 | 11.6 / 22.8; 68 |
| no slack but the monitor's | | 12.4 / 25.7; 72 | |
| **both** | 3.5 / 6.4; 100 | 11.3 / 21.3; 68 | 11.9 / 23.3; 67 |

Those runs had 5 µs of slack, and the product has Linux's usual 50. Another run at the peak found that it costs 8% more CPU there. We had guessed that the slack explained most of the waits, and it explains a tenth.

## The tick and the batch
This run had the full scale, 12 cores for the nodes, and load 3.2.

| | reads a second | µs a read | a read's mean and p99, ms |
|---|---|---|---|
| the change to the poller alone | 151,000 | 62.8 | 10.3 / 18.3 |
| with the slack and the turns | 152,000 | 63.8 | 10.0 / 17.7 |
| **and a tick of 2 ms** | 157,000 | 64.5 | 9.3 / 17.4 |
| that, with batches of 32 | 153,000 | 66.9 | 9.9 / 20.2 |
| a tick of 3.5 ms, with batches of 128 | 148,000 | 66.2 | 11.2 / 21.8 |
| a tick of 3.5 ms, with ten cores for each node in place of six | 149,000 | 65.4 | 10.8 / 19.3 |

So a node that fills a batch within 2 ms keeps its tick to that. A tick of 1 ms took 11% more CPU at this load, and reads were slower.

## What is left between the socket and the round
These are µs for each accept at the full scale, of 580 in all, beside [the flat prototype](loops.md). Calls were counted in another run, at a third of the scale.

| | µs | the prototype | system calls |
|---|---|---|---|
| sending | 124 | 133 | 11, with the messages between nodes |
| receiving and polling | 48 | 28 | 11 to receive, 10 to look, and 2 to poll |
| accepting and closing | 19 | 14 | 1.4 |
| the edge, admission and metrics | 88 | 26 | 5 questions to TCP |
| Go's scheduler | 26 | 6 | 3.5 |

The nodes made 49 calls in all. By its code the prototype makes about 24 for its agents, since it neither looks at each socket nor asks how packets came.
Entering the kernel is only about 8 µs of that, so `io_uring` was not tried: the time is in sockets that another core touched last, and in waking the client.

No function of the edge has more than 6 µs, and most have under one. We added up the steps that a second, flat path for plain GETs could skip, and got 22 µs, or 4% of an accept.
That path would have every step of a read twice, and was not built.
