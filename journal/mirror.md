# What twelve nodes cost beyond three

Chosen: a busy node's feed is **pushed at leisure**. Not chosen: a **mirror** of other nodes' shards, fewer syncs of blobs, and bodies through the log.

## The problem

At the peak three nodes took about 820 µs for each accept, and twelve took 1,030, against a target of 800. We had put the gap down to misses of content.
This profile is of twelve nodes on ten cores, with four fifths of the workload `peak`, on a busy host. It came to 1,170 µs.

| | µs an accept |
|---|---|
| content of other nodes: asking, answering and building, without the next two rows | 80 |
| first touches of memory, mostly the arena's | 43 |
| receiving messages of all kinds | 39 |
| the feed at its sources | 24 |
| applying the log, where three nodes take 35 to 41 | 46 |
| blobs, where three take 27 to 33 | 69 |
| Go's scheduler and its monitor, where three take 17 to 35 | 171 |

So the largest row is no purpose at all. It is threads that go to sleep and wake, 36,000 times a second, at about 25 µs each on this virtual machine.
Nodes wrote to each other 24,000 times a second, and calls for content and their answers were nearly a third of that. Pushes of the feed were a tenth, and blobs an eighth.

## The mirror: lost

No cache that reads fill can avoid those calls, since [a shard changes more often than one gateway reads it](misses.md). But with nine gateways, each could afford to take every write.
In the commit "Try mirroring other nodes' versions, and push the feed at leisure", each node keeps a list of the versions that it has lately applied.
A gateway with a sixteenth of the cluster's requests asks its sources for their lists every 25 ms, and applies the deltas and small bodies to its arena. I expected to save 130 µs.

These runs had 25,000 shards, so that the old caches were warm too. They are one run each, in turn, and the figures are for each attempt. The first row shows how fast the host was.

| | before | leisure | leisure and the mirror |
|---|---|---|---|
| sending answers to agents, µs | 131 | 142 | 138 |
| calls for content, µs | 61 | 64 | 20 |
| the mirror, µs | | | 23 |
| receiving messages, µs | 34 | 41 | 30 |
| applying the log, µs | 36 | 27 | 29 |
| Go's scheduler, µs | 116 | 115 | 116 |
| writes a second for content and the mirror | 6,500 | 6,100 | 2,300 |
| their MB/s | 42 | 42 | 44 |
| switches of threads a second | 36,800 | 34,000 | 36,000 |

It took away two thirds of those messages, and **not one wake-up**. All nodes tick together, so a call for content finds its source awake, and the answer finds the gateway awake.
What was left is about 25 µs, or 2%. For that every gateway held all shards, and loading 160,000 took 38 s in place of 24. So it was taken out.

Its first build also showed how such a thing fails. A gateway that changed its source began at the start of that node's list. Overload made gateways change sources, and the lists then took 3 GB/s.

## The feed at leisure

A member pushed to each node in every tick, though under one read in a thousand wants a version from the last few milliseconds. It now pushes every 16 ms.
The first request that has to wait for the log tells the source so, and that pushes at once, and then in every tick for 40 ms. A node whose requests keep waiting subscribes as before, and sends no such messages.

Pushes fell from 2,300 a second to between 800 and 1,100, with 35 messages that hurried them. Applying got a fifth cheaper, since its prefetches have more events to overlap.

## What else would go with a whole kind of message

A scratch build changed between five variants every 0.75 s, on all nodes at once, for 45 s at 6,400 attempts a second. The disk stalled during the run, so the CPU is good to only 0.15 cores.

| variant | cores, median | switches a second |
|---|---|---|
| as before | 6.01 | 44,700 |
| **the feed at leisure** | 5.72 | 42,500 |
| that, and blobs synced every 20 ms while a sync has under six | 5.77 | 41,800 |
| those, and no blobs at all: bodies go through the log | 5.66 | 37,400 |
| the third row, with calls for content only in every second tick | 5.78 | 41,600 |

The third row is the commit "Sync few blobs less often on a busy node, with one wake-up". By its profile it saves 11 µs an attempt, and it took the commits' p99 from 21 to 28 ms, so only its single wake-up stays.
The fourth would [write each body twice](disk.md#bodies-through-the-log), and put a third more bytes through the leader's link, for 2% at most.

So no kind of message is the gap. Twelve nodes make three times as many ticks as three, and each tick wakes a node's threads about ten times, whatever it has to do.

## Wrong guesses

- **"A message costs a wake-up."** Only one that comes between ticks does. The others cost their two system calls, about 20 µs.
- **"The gap is content."** Content is a quarter of it.

## Where it stands

The target is missed. A later run of the whole peak, like the first above, took 1,355 µs on a host that was busier still, with no violation. Applying had fallen from 65 to 52 µs.
But first touches of memory took 69, and the leader canvassed the nodes 260 times a second, which took the roll call from 23 to 92. My guess is that [those touches](arena.md#touching-memory-ahead) made nodes late with their marks.
With them done ahead, one more run had no canvass, took 1,248 µs, and had a read p99 of 13 ms where that one had 32. The host was quieter too, and other changes had come in between.
