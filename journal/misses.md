# Cache misses: few sources, each asked seldom

Chosen: **columns** of nodes that each hold everything, and one **prefetcher** for each gateway that spaces its calls. Not chosen: sending deltas to gateways, a cache shared by neighbours,
and letting staged blobs wait for other packets.

## The problem

On separate machines the network costs CPU by the packet. On 24 nodes, [cache misses](packets.md) caused 3.5 of the 10 socket writes between nodes for each attempt.
The aim is 15 packets an attempt in all, and the answers to agents take 8.4 of them.

## Fewer misses would not be enough

The first idea was to have fewer misses, since about half of them are a cached shard that is a delta behind. We worked out what that could give before building it.
This is arithmetic, not a measurement: the `peak` workload's reads and writes are taken as independent, 14% of writes are whole bodies, and a cache keeps the 500,000 most read shards.
A gateway makes about 1,000 attempts a second and already has the fewest sources possible. If it has *m* misses for *s* sources, it makes *s*(1 − e^(−*m*/*s*)) calls.

| for each attempt | 21 gateways, 500,000 shards | 57 gateways, 2,000,000 shards |
|---|---|---|
| misses that need a whole body | 1.08 | 2.12 |
| misses that need only deltas | 1.23 | 0.95 |
| socket writes, asking each source every 4 ms | 2.4 | 4.4 |
| the same, with all deltas brought for nothing | 1.6 | 3.3 |
| four neighbours share a cache: asking them, and then their asking | 1.5 + 1.9 | 1.4 + 3.4 |
| the same, with all deltas brought for nothing | 1.5 + 0.7 | 1.4 + 1.7 |
| **gathering for 1.5 ms a source, up to 20 ms** | **1.3** | **1.7** |
| the same, with all deltas brought for nothing | 1.1 | 1.6 |

A shard that is read seldom is rewritten more often than one gateway reads it, and every attempt reads one such shard, the one that it writes. So the misses stay.
Once most sources are asked in each interval, halving the misses hardly lowers the calls. Only the number of sources and the interval do.

Deltas would not come for nothing, either. With the verdicts, the leader would have to keep and look up half a minute of them. Through the feed, every gateway would receive every write.

## Few sources

A node holds 3/*n* of the partitions, so a gateway needs a third of the nodes at least. A cluster that is founded at its full size, as `readgate up` does, has that.
But a real one grows by joins, and that had been overlooked: every count so far was from a founded one.

These are counts from the test world of `internal/core/placement`. Each cell has a gateway's sources, the calls that 40 misses make, and the busiest source's share of all misses against the mean.
The nodes joined a cluster of three all at once.

| | 24 nodes | 60 nodes | 100 nodes |
|---|---|---|---|
| the replica at an index made from the gateway's ID, as it was | 14.7 / 11.1 / 1.11 | 35.5 / 21.3 / 1.08 | 72.9 / 28.5 / 1.06 |
| the replica that ranks first by a hash of the pair | 14.5 / 10.9 / 1.58 | 37.2 / 20.8 / 1.40 | 56.9 / 25.9 / 1.31 |
| a greedy cover of the partitions | 11.5 / 9.2 / 1.92 | 26.6 / 18.3 / 2.19 | 41.7 / 23.8 / 1.68 |
| the same, with random weights | 11.9 / 9.4 / 1.36 | 27.5 / 18.7 / 1.67 | 43.1 / 24.1 / 1.48 |
| the gateway's own column, with placement as it was | 15.1 / 11.5 / 1.18 | 39.5 / 21.8 / 1.32 | 68.5 / 27.5 / 1.28 |
| **its own column, with placement that prefers columns** (`db55d24`) | **6.0 / 6.0 / 1.01** | **18.7 / 15.9 / 1.07** | **33.3 / 22.4 / 1.08** |
| one node at a time, as it was | 17.5 / 13.8 / 1.06 | 44.9 / 23.6 / 1.08 | 75.2 / 28.3 / 1.04 |
| one node at a time, with columns | 8.6 / 6.6 / 1.04 | 18.0 / 15.8 / 1.04 | 32.3 / 22.3 / 1.08 |

No choice of sources helps much by itself, and those that help load some nodes twice as much as others. We expected to need further moves, to regroup the nodes in threes.
None are needed. Columns only settle which replica moves when one must move anyway, so growth takes the same 768 moves, and under 1% more if nodes join one at a time.
A cluster that was placed by an earlier release gains columns only as its replicas move for other reasons.

Three zones are columns already, and a gateway used to ignore them. It now asks its own zone first.

## Asking seldom

Each batch of reads used to make its own calls. A read whose cached version turned out to be replaced made one more, by itself. `a8b6f87` changes three things.

- All batches share one prefetcher. After making some calls, it gathers for 1.5 ms for each. It never gathers for longer than a round of Raft has lately taken, which a read waits for anyway.
- A read that learns from its verdict that it lacks its version joins the same calls.
- Whether to check a cached version beside the round used to depend on a fixed age, 32,768 positions. That is half a second at the peak, and 50 ms at ten times the peak, where a shard changes every half minute.
  The gateway now learns, for each order of magnitude of age, how often such versions were replaced, and checks those above one in eight.

In simulated time, on 12 nodes, 600 reads that came 0.2 ms apart made 395 calls before, and now make fewer than 150. On six nodes, a batch with 20 replaced versions made 20 calls, and now makes one or two.

### On real processes

Each row is one run on 24 nodes that shared one busy machine, founded at that size, so columns play no part. The builds differ in other things too.
The figures are those of `contents` and `revisions` with their replies.

| | attempts/s for each gateway | messages an attempt | socket writes an attempt | read p50 / p99, ms |
|---|---|---|---|---|
| agents on two gateways, before | 1,250 | 1.81 | 1.31 | 13 / 48 |
| the same, after, side by side with it | 1,290 | 0.99 | 0.98 | 12 / 42 |
| agents on all nodes, [at the start](packets.md) | 160 | 4.04 | 3.28 | 38 / 112 |
| agents on all but the members, after | 290 | 2.99 | 2.77 | 18 / 53 |

The first pair had 40,000 shards of 2 to 6 KB, and its histories were not checked. Its gateways have the load of a full machine, and the new one makes 620 calls a second, as the spacing says.
The last row used the command in [packets.md](packets.md), and had no violation. Its gateways are too idle for the spacing to hold back many calls, so a count like that overstates what a full cluster sends.

## The second round

The leader sends a read back if it has no guess and its shard was last written before the leader's window. That is rare while the window has room for all shards, and usual after all members restart.

| option | |
|---|---|
| The leader records "the version that stood at the horizon" | Not built. It alone costs no wait, but sessions, rejections and the session's listing would all have to resolve such a version later. |
| The leader remembers the guesses that it is given | Not built. It helps only a shard's second reader, and most of these reads are its first for a long time. |
| **Fetch first, while most such reads would be sent back** | A call and a round take the place of two rounds. In simulated time, 50 reads took 83 rounds before, and take 50. |

## Staging

A rewrite sends three messages and gets three back. `77d2391` sent small blobs on the lane of queries, where they and their acknowledgements waited up to 10 ms for another packet. `2ba841d` takes it out again.
Two clusters of 12 nodes ran side by side, once, on saturated cores, with 3,900 attempts a second each.

| for each attempt | messages for blobs | their socket writes | messages for content | their socket writes |
|---|---|---|---|---|
| as it is | 0.68 | 0.59 | 0.87 | 0.59 |
| blobs wait | 0.74 | 0.55 | 0.96 | 0.57 |

That saves about 0.15 writes for the same messages, a hundredth of all packets, and can add 20 ms to a rewrite. Only one of a blob's three holders is in the gateway's column, so the other two links have nothing to share.
Passing the blob on from that holder was not built: in a cluster that has grown, a node has ten partners, and those links would be as idle.

## Making each call cheaper

On twelve nodes that shared six cores, at half the peak, calls for content and their answers were 1.4 of the 4.6 writes between nodes for each attempt. Each row is one profile, in µs for each accept, on a host whose speed moved by 10%.

| change | by itself |
|---|---|
| A source answers on its connection's goroutine, unless it needs the disk or a busy replica | It saves a goroutine, a context and a timer for each call. It was not timed alone. |
| Calls that are due leave with the next round, and a timer makes them only after a tick without one | 2,310 calls a second in place of 2,690. A miss can wait a tick longer. |
| Each partition's sources are sorted once for each map | Choosing a source had taken 8 to 9 µs. |

Two other ideas lost.

**Pushing each entry as it commits** ("Send due calls for content with the next round, and try prompter pushes"). A source waits a tick after each push, so I expected replicas to be behind often, and reads to ask a second time.
Letting a push be half a tick early made 0.43 pushes for each attempt in place of 0.36, and the second calls stayed at 0.019.

**Caching a shard for good only at its second miss** ("Try caching another node's shard for good only at its second miss"). A new gateway spends 36 µs an accept on first touches of its arena, mostly for shards that it will not read again for minutes.
So first misses shared a sixty-fourth of the arena, which grew with each shard that missed again. On six nodes, in two alternating pairs:

| | µs an accept | of those, first touches | bytes fetched for each attempt |
|---|---|---|---|
| **cache at the first miss** | 1,260, 1,205 | 70, 39 | 8,834, 9,261 |
| at the second | 1,137, 1,205 | 30, 42 | 12,330, 12,705 |

The gain is within the noise, and ends once the arena is full. And an agent that thinks for long would lose the base of its delta.

## What falls short

- Nothing here was measured on separate machines, and the spacing of 1.5 ms comes from the budget of packets, not from trying others.
- At 60 nodes and more, the limit of 20 ms sets the interval, and the calls grow with the cluster again.
- Staging still takes nearly one write for each message.
