# The load generator

All figures here are from a 32-core machine on which other jobs ran at the same time (load average 17 to 37),
with runs of 3 to 8 s. They compare options; they are no results.

## Raising the load without changing the workload

A commit is rejected when one of its reads is written during its thinking, so the share of conflicts grows with
rate times think time. Adding agents at a fixed think time would raise it with the load, and the highest rate would then measure
the workload's own conflicts. So `--load` speeds up the same 5,000 agents and shortens their thinking in step,
and `--scale` adds agents and shards together. This was reasoned, not measured both ways.

The peak's write skew came from the same sum. With reads at Zipf 0.99 and the same ranking, skew 0.3 works out at about eight times
the collisions of uniform writes, and 0.1 at under twice. With 0.1 and 280 ms of thinking, Valkey rejected 10.2% of attempts
at a quarter of the scale, and 10.9 to 16.5% at a tenth.

## Counting stalls

An agent that waits for an answer sends nothing, so a stall hides its own victims. Paced agents therefore keep a fixed timetable
and add their delay to each wait. The price is that an overloaded system's p99 is seconds and depends on the run's length:
Valkey at the peak showed 3.2 s. Such figures cannot be set beside those of a generator that waits.

## Writing the history

At first each agent wrote its op straight to the history, under its one lock (01bcc68). The guess was that this lock would cap
the rate. A profile did not show it: it was flat, with 56% in the kernel. A version that hands batches to one goroutine
was then run alternately with it against the floor, saturated, on 10 cores each:

| reads/s | one lock | batches |
|---|---|---|
| 15 KB shards | 263,000, 241,000, 181,000 | 258,000, 224,000, 223,000 |
| 100-byte shards (9 and 11 cores) | 282,000, 296,000, 287,000, 261,000 | 309,000, 321,000, 310,000, 299,000 |

With real sizes the noise hid any difference, and at three times the peak the batches' p99 was the worse in two pairs of three
(110 against 14 ms, 23 against 12, 326 against 1,252). With tiny shards, where the generator's own work counts most, batches won every pair,
by 8 to 14%, on less CPU. They were kept.

The generator spends 28 to 32 µs a request at saturation with real sizes, history included, so 425,000 requests a second should take
12 to 14 cores. That rate itself was not reached: the floor had too few cores left.
