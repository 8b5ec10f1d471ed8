# Where a round waits

Chosen: **the tick is 0.5 ms while cores are spare, a busy node announces to a witness that sleeps, a batch judges its writes once its reads have left, a round goes before batches on a core, and a node on a full host takes no more cores than it uses.**
Not chosen: threads of their own for Raft, and any way of not gathering. [The waits above the round](shared-poller.md) were worked on at the same time.

## The problem
[On twelve cores](full-scale.md) the median read took 5 ms at the peak and 10 to 12 at twice that, with a third of the cores idle. Its tail was worse than release 8's.

A scratch build logged each stage of each round on one clock, and changed variants twice a second on all nodes at once, so that they met the same host. It is the commit "Try: time a round's stages, and give Raft threads of its own".
Each variant had about 6 s. From the second run on the workload `closed` had 60,000 shards, to shorten the seeding, so more commits were rejected. CPU is therefore given for each request, of which an accept usually has 10.3.
These histories were not checked; those of the builds that were kept were, in other runs.

## One read's timeline
These are medians and means in µs, before any of the changes, on three nodes. The floor is a sync of 360 µs, 25 for each send, 20 for each wake-up, and the work itself.

| stage | floor | the peak, tick of 1 ms, ten cores | 3.2 times the peak, tick of 3.5 ms, twelve cores |
|---|---|---|---|
| in the kernel, until its batch reads it | half a tick | 906 / 999 | 3,086 / 3,267 |
| parsing its batch, with that one's commits | 120 | 358 / 412 | 702 / 903 |
| waiting for the tick's other batches | 0 | 40 / 40 | 510 / 470 |
| to the leader | 50 | 144 / 313 | 296 / 592 |
| waiting for the other nodes | 0 | 336 / 588 | 949 / 1,320 |
| ordering | 40 | 61 / 71 | 274 / 292 |
| Raft | 500 | 1,010 / 1,258 | 1,580 / 2,036 |
| of which: to a follower | 70 | 186 / 362 | 404 / 763 |
| to its writer | 10 | 44 / 208 | 43 / 302 |
| write and sync | 360 | 425 / 592 | 600 / 912 |
| the acknowledgement | 50 | 126 / 240 | 166 / 387 |
| back | 50 | 185 / 332 | 325 / 622 |
| until its batch runs again | 20 | 59 / 283 | 1,208 / 1,527 |
| the answers ahead of it | 200 | 347 / 405 | 532 / 650 |
| **in all** | about 1,500 | 4,000 / 4,372 | 10,611 / 11,183 |

That answers four questions.

- **Why are reads slow while cores are idle?** All nodes parse together, wait for Raft together, and answer together. So the work comes in bursts that exceed the cores, with gaps between them. Each of four messages meets those bursts, and has a p99 of 2 to 5 ms.
  The leader then waits for the unluckiest node. No stage is large, and none is a timer.
- **Why did the tail get worse than release 8's?** That gave each commit a batch of its own. [Since then](hot-record.md) commits were judged before their batch's reads left, which doubled the time to the round and its spread. We did not time release 8 again, so this is the likely cause and not a proved one.
- **Does the cost rise with the load?** Not by itself: a request took 86 µs at the peak and 57 at 3.2 times that. It rises once the host is full, since [the governor](#cores-on-a-full-host) then added cores.
- **Is the leader the first to fill?** Hardly. It took 35 to 36% of the three nodes' CPU at every load.

## What each change gained
A cell is a read's mean and p99 in ms, and the µs of CPU for each request. Compare only within a cell's pair.

| change | at the peak | at 3.2 times the peak |
|---|---|---|
| announcements wake nobody | 4.37 / 10.6; 86.5 → 4.28 / 10.1; 85.0 | 11.2 / 22.7; 57.2 → 10.7 / 23.7; 55.1 |
| writes after the reads | 3.98 / 9.6; 92.0 → 3.78 / 9.2; 92.5 | 10.7 / 23.7; 55.1 → 10.3 / 20.9; 55.4 |
| long turns for batches, and 0.1 ms for the rest, against 0.3 for all | | 11.3 / 24.8; 62.0 → 10.7 / 26.3; 62.4, with 3.9% more requests |
| six cores for each node, against the governor's eight | | 12.0 / 27.1; 63.9 → 11.3 / 24.8; 62.0, with 3.9% more requests |

### Announcements
Each batch sent its sent set to the leader, and the leader's batches sent theirs to both followers. With the receivers' reads and wake-ups that was about 22 µs of an accept, more than all of Raft's own messages.

| design | |
|---|---|
| The sent set only rides with the next submission. | It costs nothing. But a node that dies would have answered a tick's reads in vain, and not only its last batch's. That is about three times as many needless rejections. Not built. |
| It is written to a corked socket, which the kernel sends when the process dies. | A socket with unread input is reset and drops that, and a host that dies sends nothing. Not built. |
| **It goes at once to one neighbour, on a lane that is read every 20 ms, and to the leader with the next submission.** | Large clusters had such witnesses already. |

[That lane had been tried and dropped](rounds.md#tried-and-not-kept), for a gain of 4% that was within the noise of a third of the scale. It was real. This time the leader's node also sends one message and not two.
A round also numbers its fetches together. Batches that ran side by side used to take turns, so a sent set had a run for nearly every read in flight. That was not timed apart.

### Writes after the reads
It takes the time before the round from 680 to 350 µs at high load, and from 360 to 240 at the peak. The writes then go with the next tick, so a commit's mean rose by 0.3 ms at the peak, and by 1.1 with a tick of 3.5 ms.
An attempt has eight reads or more, and gains. But on twelve nodes the median commit rose from 6.6 to 9.8 ms, which is one tick there, so writes are now put off only at ticks of up to 2 ms.
The first try gained nothing, since two PUTs filled the inbox and most of a batch was parsed as before. The inbox is now four times as large.

### Turns on a core
Linux lets a waking thread take the core from one whose turn is longer. Equal turns for all threads favour none, and Go's threads all do every job. So a thread has long turns just while it serves a large batch, which takes four system calls.
The two runs that compared this with turns of 0.3 ms had p99s that were 1.5 and 3 ms worse, at their higher rates. A sync no longer [asks for turns of its own](disk.md#a-sync-waits-for-a-core).

### Cores on a full host
The governor took goroutines' waits for a shortage of cores. But three nodes that share a full host wait for the kernel, and each grew to between eight and twelve.
At five times the peak a read then cost 90 µs, against 70 and 73 on five and six cores. While the host has under a quarter of its cores idle, a node now grows only by what it uses.
One pair of whole runs at that load did not bear out this change and the last: 905 µs an accept before them, and 926 after.
A node whose threads get under a quarter of their time still grows, to win some back from other programs.

### A tick of half a millisecond
With all of the above, the peak had twelve cores to itself. An answer then left just after the second tick from its request, so the agent's next request waited nearly all of the third.
These are medians in ms, from a request's arrival to its answer's last byte. The swarm sees about 0.3 more.

| tick | read | commit | in the kernel | µs a request | rounds a second |
|---|---|---|---|---|---|
| 1 ms | 3.1 | 4.0 | 0.87 | 86 | 870 |
| 0.75 ms, with three batches in Raft | 2.9 | 3.5 | 0.70 | 91 | 1,120 |
| **0.5 ms** | 2.7 | 3.1 | 0.51 | 93 | 1,320 |

[This tick had lost](rounds.md#where-a-rounds-time-goes) when it was tried without gathering. A node takes it only while it has cores to spare, and 16,000 requests a second or more.
The other variants of that run were spoilt, since they left the tick to the node, which changed it meanwhile.

## Tried, and not kept
| idea | a read's mean, without / with, ms | |
|---|---|---|
| The readers of Raft's connections and the log's writer each have a thread that blocks in the kernel, with short turns. | 3.8 / 4.4 at the peak; 13.1 / 14.2 at 3.2 times | Each message did arrive sooner: the acknowledgement's median fell from 309 to 135 µs. But the time from the leader's ordering to its own write grew by half, probably since the woken thread takes its sender's core, and batches started later. It cost 3 to 5% more CPU. |
| No gathering, and four batches in Raft. | 13.1 / 13.9 | It makes twice the rounds, which wait for each other's syncs. |
| No gathering, one batch in Raft, and a tick of 1 ms. | 13.1 / 14.1 | The wait only moves. |
| Three batches in Raft. | 10.7 / 11.9 | |
| Four cores for each node. | 13.1 / 13.1 | The waits move from the kernel into Go. |

We had guessed that the hand-overs between goroutines were the waits, and that leaving Go's scheduler would remove them. A trace of the kernel's showed that a thread which wakes on an idle core runs within 4 µs.
With the machine's other cores full, one in ten woke on a busy core, and a tenth of those waited over 1.2 ms.

## What is left
One profile at 3.2 times the peak, on ten cores, gave these µs for each attempt. The first column is the full-scale profile from before.

| | before | after |
|---|---|---|
| Raft, the sequencer, submitting and sent sets | 44 | 43 |
| messages between nodes | 19 | 16 |
| the log | 15 | 18 |
| Go's scheduler, and the rest | 29 | 22 |

So the rows hardly fell. That run had a busier host and a tick of 2 ms, where the first had 3.5. No function beneath Raft's row has more than 5 µs: the largest are the followers' windows and the gateway's record of its sessions.
Syncing on only two of the three members would save a third of the log's row. It was not built, since a round would then wait for the slower of two disks, and not for the middle one of three.

## A commit without a key keeps its two rounds
Its barrier shows that the leader has a majority after the commit came. [We had thought](hot-record.md) that any recent answer would do as well, and for a fault at a random time it would.
But a client that sends a commit just after a link is cut, and hangs up, is now sure that it is never applied. An answer from just before the cut would end that.
Only a batch that was ordered after the commit's first byte keeps it, and waiting for one is the round that we wanted to save. So it was not built. An agent that minds the wait can send a key.
