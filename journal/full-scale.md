# What the changes gained at full scale

The [marks](marks.md), [commits as states](hot-record.md), [flat rounds](rounds.md), [the edge's changes](loops.md) and [the disk's](disk.md) were each measured at a third of the published scale, with three nodes on four cores.
Together they took an accept there from about 840 µs to between 550 and 690. On twelve cores most of that gain is missing.

`bench/compare --quick --warmup 4s --duration 7s --loads 4,1,2,6,3.2` ran three times in turn, on a machine that did nothing else. The build is "Give JWTs a type of their own". No history had a violation.

| load | | release 8 | now |
|---|---|---|---|
| 1 | µs an accept | 898, 865, 877 | 809, 823, 819 |
| | median read, ms | 6.8, 6.6, 6.5 | 4.5, 5.2, 5.2 |
| | median commit, ms | 14.5, 14.3, 14.0 | 4.3, 4.9, 4.9 |
| 2 | µs an accept | 899, 856, 815 | 723, 706, 747 |
| | read p99, ms | 27, 21, 21 | 25, 24, 29 |
| 3.2 | µs an accept | 833, 809, 808 | 769, 787, 750 |
| | read p99, ms | 38, 35, 33 | 43, 41, 40 |
| 6 | µs an accept | 844, 818, 804 | 834, 782, 801 |
| | accepts a second | 13,300, 13,748, 14,063 | 13,538, 14,487, 13,912 |

So a commit now waits no longer than a read, which is a third of what it did. CPU fell by 5 to 16% below saturation, and by nothing that we can show at it. Reads' tails got worse from load 2 on.
The aims were 480 µs, 19,000 accepts a second, and medians of 3 and 4 ms.

## The wrong guess
We took a third of the scale to stand for the whole, since release 8 costs about the same at both. That held only for release 8. One profile on ten cores gave 626 µs, and we have none on twelve.

The cost now rises with the load from load 2 on, where batching should make it fall. We have not found why. These would each do that, and none has been tested:

- The virtual cores may be halves of real ones, so that each is slower once the agents and the nodes keep most of them busy.
- Four cores of one node pass locks, batches and cache lines between them, which one core does not.
- The tables of 200,000 shards and 5,000 connections miss the caches more. Prefetching was already the largest function outside the kernel.

Profile at full scale before the next change.

### The profile
A later profile on twelve cores bore none of them out. After 20 s of warm-up an accept took 627 and 721 µs there, and 811 at a third of the scale, with alike rows. So the earlier 550 to 690 may have come from short warm-ups or a quiet host.
At load 3.2 only nine or ten cores were busy, and [the waits](waits.md) set the rate. A cache line takes 240 ns to pass between most pairs of cores, and arithmetic is 28% slower with all 32 busy than with one.

## Other workloads at load 1
These are three later runs of 5 to 14 s in turn, once `crypto/tls` framed the records again. The figures are µs an accept, unless a row says otherwise.

| | release 8 | now |
|---|---|---|
| `closed` | 1,009, 927, 926 | 884, 792, 870 |
| `closed-tls` | 1,303, 1,320, 1,466 | 1,028, 952, 1,052 |
| `closed-mcp` | 1,250, 1,183, 1,174 | 1,234, 1,262, 1,222 |
| `peak` on twelve nodes | 1,744, 1,366, 1,361 | 1,029, 1,027, 1,040 |
| `peak` in scope `session`, with the leader killed | 981, 871, 919 | 897, 868, 917 |
| its gap, ms | 90, 60, 40 | 40, 50, 30 |

MCP gained nothing, since its commits still ask all nodes. The runs with the leader killed came before a dead node made every commit ask all again.

## After the work on waits
These are three runs in turn of the same commands, on "Record that a whole group's loss keeps arrears from being copied" or just before it. The figures are µs an accept, unless a row says otherwise. No history had a violation.

| | release 8 | now |
|---|---|---|
| accepts a second at load 2 | 10,930, 11,248, 11,905 | 12,356, 12,932, 12,918 |
| at load 4 | 11,605, 12,918, 13,654 | 14,676, 14,899, 15,577 |
| load 3.2 | 906, 814, 861 | 785, 733, 725 |
| load 1 | 932, 926, 977 | 936, 947, 899 |
| load 1, in the runs of the rows below | 1,065, 954, 816 | 861, 907, 857 |
| `closed-tls` | 1,239, 1,256, 1,153 | 1,057, 989, 994 |
| `closed-mcp` | 1,307, 1,305, 1,190 | 1,280, 1,211, 1,277 |
| `closed-random-node` | 904, 912, 874 | **1,101, 1,065, 1,138** |
| `peak` on twelve nodes | 1,447, 1,406, 1,389 | 1,093, 1,065, 1,133 |
| `peak` in scope `session`, with the leader killed | 819, 910, 862 | **1,010, 1,032, 1,026** |
| its median read and commit, ms | 6.2–7.1, 13–15 | 3.6–4.4, 5.3–6.5 |
| its gap, ms | 60, 70, 70 | 60, 40, 60 |

So the rate has risen, and the waits are shorter. But at the peak, where cores are spare, CPU has risen too, and two workloads now cost a fifth more than in release 8. Shorter ticks, which make smaller batches, are the likely cause.

## After parking the roll call
These are three runs in turn at load 1, on "End a canvass when the leader changes, and record the runs at full size". The host kept the first run of release 8 waiting for 12 s of CPU, and the first and third of this build for 60 and 26 s. No history had a violation.

| µs an accept | release 8 | now | the median commit in ms, release 8 | now |
|---|---|---|---|---|
| `closed` | 1,068, 840, 870 | 956, 870, 929 | 16.7, 12.7, 14.3 | 7.4, 5.8, 6.3 |
| `closed-random-node` | 997, 834, 902 | **1,136, 1,006, 1,049** | 15.4, 12.7, 13.2 | 13.4, 8.0, 10.8 |
| `closed-mcp` | 1,399, 1,138, 1,257 | 1,164, 1,151, 1,227 | 20.0, 17.4, 17.7 | 18.1, 14.8, 18.8 |
| `peak` in scope `session`, with the leader killed | 933, 865, 860 | **982, 971, 1,095** | 14.3, 13.2, 12.7 | 6.6, 6.3, 8.3 |

The two workloads still cost a seventh more than in release 8. Their median commits take a fifth and a half less time.
