# Do three members carry the claims of 250,000 attempts a second?

## The question

The next step in scale is relays, which store payloads and send the leader only [claims](claims.md). That is worth building only if three members can
order the claims of far more attempts than the 56,600 at which the leader's link was full. The estimate was 330 bytes in and 220 out for each attempt, and a ceiling of 300,000 to 400,000.
Under 160,000 the plan is to stop, and to make batches more compact in its place.

On a quiet machine of 32 cores the ordering goroutine ended it, at 189,000 to 215,000. That machine can say whether a change to that goroutine helps. It cannot say whether a link does, since loopback costs almost nothing.
**So the question for separate machines is: over a real link, with a four-core leader, what rate do three members hold, and what ends it?**
The smallest cluster that answers it has six machines: the members, and three for the relays, so that none of those has a fuller link than the leader.

The limits were set before the first run. A rate counts as carried if 98% of it is answered, the p99 of a round is under 50 ms, there is no election, and every checked result is right.

## The answer

**No. They order 179,000 to 231,000 at most, and the ordering goroutine ends it, not the link.** 160,000 is at the edge: four of eight steps kept up with it.
By the limits above no rate was carried on separate machines: the best p99 was 52 ms, at 120,000. There was no election and no wrong result in any run.

The plan to build relays stands. Their ceiling is three to four times today's, and over twice the estimate for compact batches. But 250,000 needs more than one goroutine to decide.

## The method

`bench/claims` runs three real members, with Raft, synced logs and TLS. Twelve stand-in relays each send a parcel every 5 ms for 18 gateways, to the leader and to both followers.
335 more nodes send heartbeats. A million agents make 7.5 reads, 1.2 deliveries and a commit each, on ten million shards, and the leader rejects 27% of those commits itself.
Each relay is the only writer of its share of the shards, so it checks every version and every accept that concerns one: 3 to 6 million in each step.

The relays store nothing, so a round here lacks a sync and two hops that a real one has. The followers decode their copies and drop them. The log is never cut.

## On separate machines

Members had four cores each, at `dd24b9d`. The machines were virtual and shared their hosts, and their traffic went through tunnels that use their cores, in packets of up to 60,000 bytes. Each row is 9 or 10 s, in the order shown.

| run | offered | answered | a round's p50 / p99, ms | the leader's MB/s in / out |
|---|---|---|---|---|
| 1, with a profile | 160,000 | 161,300 | 29 / 192 | 72 / 30 |
| | 200,000 | 201,700 | 162 / 411 | 90 / 42 |
| | 250,000 | 215,600 | 319 / 603 | 96 / 43 |
| | 300,000 | 178,900 | 390 / 662 | 79 / 36 |
| 2 | 160,000, from 4 s after a cold start | 149,900 | 296 / 773 | 60 / 27 |
| | 160,000 | 168,800 | 35 / 172 | 74 / 32 |
| | 160,000 | 165,200 | 20 / 77 | 73 / 34 |
| | 120,000 | 121,300 | 16 / 52 | 55 / 26 |
| | 160,000 | 160,500 | 25 / 62 | 72 / 33 |
| | 180,000 | 183,300 | 23 / 98 | 82 / 37 |
| | 200,000 | 181,500 | 137 / 744 | 84 / 37 |
| | 140,000 | 137,500 | 136 / 396 | 63 / 29 |
| | 160,000 | 151,000 | 347 / 881 | 68 / 31 |
| 3, with 18 nodes and no copies | 160,000, from 4 s after a cold start | 155,700 | 165 / 729 | 66 / 27 |
| | 160,000 | 142,600 | 301 / 721 | 66 / 27 |
| | 200,000 | 193,200 | 201 / 542 | 85 / 37 |
| | 220,000 | 210,500 | 106 / 554 | 93 / 43 |
| | 250,000 | 230,700 | 337 / 467 | 103 / 45 |

An agent waits for each result, so a round of over 0.4 s slows the load. That bounds the waits in the rows that fell behind.

In run 3 the host took 18 to 36% of the leader's cores away during the slow steps, and about 10% during the last. Run 2 had the same leader, and we did not record that figure there.
The host is the likely cause of its last two rows too. A cost that grows with the log is not: on ten cores of one machine, with 18 nodes and the logs in memory, a steady 130,000 for 160 s
kept a p50 of 5.5 to 7.5 ms and a p99 of 17 to 47, and the last steps were the quickest.

## Bytes

| for each attempt | estimated | measured |
|---|---|---|
| into the leader | 330 | about 445, of which claims are 392 |
| out of the leader | 220 | about 200, of which the log is 40 for each follower |
| into a follower | 390 | about 490 |

Tags are longer than the estimate had them, and it lacked the version that each check has seen. At 250,000 the leader would take in 111 MB/s.
That is no limit here: three plain TCP streams brought each member 390 to 450 MB/s. The guess that this link would be the limit, as it was with payloads, was wrong.

## What ends it

In run 1 the ordering goroutine was busy for 60 of 68 s. It spent 3.8 µs on an attempt, where the microbenchmark has 2.5 to 3.4 on the same machines.

| its time | share |
|---|---|
| loading slots ahead, and claims that another core has decoded | 21% |
| sessions' pasts | 17% |
| checks, and the versions of reads | 14% |
| answering 3,500 heartbeats a second, mostly in system calls | 8% |
| rejections | 7% |
| coding results | 5% |
| the rest of ordering | 18% |
| Raft, and the rest | 10% |

No part is large. Heartbeats and results could move to other goroutines, for about an eighth. The windows could then be split by tag over two or three,
since what a window said before a batch can be looked up in parallel, and only the batch's own writes need the one order. That is the step that 250,000 needs.

Past its ceiling it gets slower, as the row of 300,000 shows. The likely cause is that claims which have waited 0.4 s are no longer in any cache. So relays will have to hold back, and not queue at the leader.
A cold leader is slower too, while its tables grow on fresh memory.

One thing was found and fixed on the way. The leader listed its silent nodes anew for each heartbeat, which on 350 nodes took 8% of the goroutine. It now does so once in a tick.
