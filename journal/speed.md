# Where the CPU goes on three nodes

[measurements.md](measurements.md) has the runs from the quiet machine. Those here are from a shared one: the
customer's peak, three nodes, one run each unless two figures are given. Runs of the same code differ by about 10%,
which is more than most single steps gained, so most steps were judged by their share of a profile.

## The problem

The baseline used 1,030 µs of CPU per accept on 8 cores and did not keep up: p99 was over 4 s. The profile was flat.
A quarter was system calls, a sixth was applying events, a tenth was lookups in Pebble, and nearly everything in it was
waiting for memory: one map lookup cost several cache misses.

## Kept

| step | evidence |
|---|---|
| A Bloom filter of keys and sessions, and a chain's deltas kept with its head | Pebble lookups were 10% of the profile, and left it |
| No receipt for a read that can replace nothing | Receipts were half of all events; see [one-log.md](one-log.md) |
| A waiting operation blocks on one channel, and the client expires it | `select` on a shared deadline was 3% |
| Huge pages for the heap | 885 against 965 µs at the peak, and 774 against 831 at 1.5 times it, on the quiet machine |
| Pacing from a low load | A tenth of the peak had taken 4.3 cores, since every few operations had a round of their own |
| Raw system calls on agents' sockets | Not measured alone |
| Only as many cores as the load needs | 904 and 852 µs, against 973 with all twelve and 800 with a fixed three, whose p99 was 28 / 70 ms. One noisy run on the quiet machine had it worse: 1,172 against 1,077 |
| History trimmed without reading it; writes indexed only when read; less compaction | About 2% each in the profile; not measured alone |
| One slice for a chain's cached revisions | Marking took 125 to 190 ms, from 194 to 262 |

## Lost

| attempt | result | code |
|---|---|---|
| All gateways submit on the leader's beat, so that an operation waits once and not twice | At a beat of 8 ms: 823 and 774 µs, with reads at 15 / 29 ms (p50 / p99). Gateways that pace themselves got 764 µs at 10 / 22 ms. At 5 ms: 832 µs, 9 / 21 ms. At 12 ms: 714 µs, 23 / 40 ms. Why it waited longer was not found | `2557aa1` |
| Start collections early, on extra cores | Assists stayed at 90 to 180 ms a cycle, the spikes stayed, and CPU rose to 909 and 1,050 µs | `bb3118f` |
| A longer pace than 4 ms | At 6 ms: 865 and 879 µs; with gateways sending twice as often, 819, 952 and 909. At 8 ms: 764 and 717 µs, but read p99 was 22 and 29 ms. Only 8 ms clearly saves, and it spends the margin | a constant |
| Compress blobs | On the swarm's text, S2 saves 23% for 38 µs and Huffman coding 46% for 28 µs. That helps only a cluster that is short of disk bandwidth | a micro-benchmark |

## Wrong guesses

- **"The floor is 228 µs, so 330 is in reach."** That figure is at saturation, on another machine. Here the floor takes
  445 to 650 µs at the peak and about 360 when saturated, nearly all of it system calls and waking threads.
- **"Marking a heap of bodies is free, since they have no pointers."** There are still a million objects. Every spike in
  p99 that was traced, from about 12 ms to between 30 and 60, was one node's mark phase, and the leader's delays everyone.
  These spikes, not the mean, are what keeps a higher load from holding.

## What came next

We thought that an event loop of our own could gain a tenth at most, and that bodies had to leave Go's heap. Both were wrong: see [batches.md](batches.md).

## The sequencer's lookups

Half of `BenchmarkTenReadCommits` was one line that waits for a slot of a table, some twenty times a commit. The leader now decodes a whole submission, loads every slot
that it will need with no branch in between, and only then orders it. In four alternating runs on a slow host: 228,000 to 250,000 commits/s before, 294,000 to 352,000 when one word
of each slot was loaded, and 362,000 to 393,000 with both of its ends, since a slot of 24 bytes may lie across two cache lines. Tables half full instead of three quarters gained nothing more.
Ordering is 2% of three nodes' CPU, so this moves the leader's limit, and not the cost of an accept.
