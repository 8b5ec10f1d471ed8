# Where read records go

**Choice: through the sequencer's one Raft log.** It was chosen on reasoning, before anything was measured; the trials
below came afterwards, as a test of it. At the customer's peak and at three times it, it is the cheapest and the quickest
of three designs, though its lead over quorum writes is modest. It loses on the leader's bytes at every load, and on
throughput on 12 nodes at ten times the peak.

The prototypes of all three designs and every run's figures are in `trials/` at commit `fb5f6ab`.

## The problem

A read must be linearizable, and its record must be on a majority of disks before the answer leaves. At the peak that
is 60,000 durable writes a second against 8,000 commits, so read records are most of the metadata.

| design | a read | a commit finds its reads by |
|---|---|---|
| (a) quorum, the first design | a batched ReadIndex barrier; meanwhile a leaderless write to 2 of the session's 3 replicas | a barrier, then the union of 2 replicas |
| (b) groups | the same barrier; meanwhile an entry in the Raft group of the session's partition | a barrier, then a ReadIndex at that group's leader |
| (c) log | one entry in the sequencer's log, which is both barrier and record; the window corrects the version | a barrier, then one replica, an unsynced projection of the log |

The reasoning for (c): (a) and (b) need a round through the sequencer for the barrier anyway, so the record may as well
ride on it; only three nodes sync; and partitions that are projections need no recovery protocol of their own.
The doubt: every read then passes through one leader.

## How it was measured

- One process a node, TCP on loopback, `go.etcd.io/raft/v3` v3.7.0, real `fdatasync` (0.6 ms in the median run).
  Three voters; 256 partitions on three nodes each. Metadata only: padding stands in for names (16 and 32 bytes).
- One harness. A node takes a turn: all input, one sync, one frame to each peer. **Pace** 0 is a turn on every input;
  pace 2 is one every 1.5 to 2.5 ms. **RTT** is a delay in ms added to the round trip between nodes.
- **Load** 1× is 5,000 agents, 60,000 reads/s and 8,000 commits/s on 200,000 shards. An agent reads 7 or 8 shards and
  writes the first. The other reads follow Zipf's law (the hottest shard gets about 1%), and so do 1% of the writes;
  the rest are uniform. Agents keep to a timetable, and latency counts from when a step was due.
- 0.7 s of warm-up and 3 s of measurement; the designs alternately; three rounds with different seeds.
  **Every cell gives all three runs.** No run was dropped or repeated. Latencies are in ms.
- 12 of the 32 cores of an AMD EPYC virtual machine, one disk for all nodes. **The machine was shared** with builds and
  other tests (load average 3 to 37). A disturbed run shows a long tail and, because its batches grow, *less* CPU.
- A checker replays the commits in order against the reads as the agents saw them, and checks that reads are
  linearizable: **0 wrong of 164 million answers** in 294 runs. Broken on purpose, the prototypes gave it 577 wrong
  answers (a record lost), 158 (no locks) and 2 (an old version, in c). An old version in (a) went unseen in a paced run at
  the peak and was seen 4, 4 and 8 times unpaced at 3×, so the check on reads is the less sensitive one.

To repeat, at that commit: `go build -o /tmp/trials ./trials && trials/run.sh /tmp/trials /tmp | python3 trials/tables.py`.

## Results

Of 24 side-by-side pairs at each pace, how often (c) had the lower figure, and the rival's median ratio to it:

| rival | pace | CPU | read p50 | read p99 | commit p50 | commit p99 |
|---|---|---|---|---|---|---|
| (a) quorum | 2 | 24, 1.21× | 23, 1.11× | 20, 1.10× | 23, 1.23× | 18, 1.14× |
| (a) quorum | 0 | 15, 1.04× | 22, 1.29× | 16, 1.09× | 21, 1.39× | 17, 1.21× |
| (b) groups | 2 | 24, 1.42× | 24, 2.44× | 24, 4.22× | 24, 2.77× | 24, 3.35× |
| (b) groups | 0 | 19, 1.08× | 24, 3.79× | 23, 4.54× | 24, 4.00× | 23, 3.92× |

Unpaced nodes spend nearly all the CPU that they can get on small turns, so only the paced rows compare cost.
The next four tables are at pace 2 and RTT 2.3. Figures are for the whole cluster unless they say "busiest".

| nodes | load | design | cores | busiest cores | syncs/s (k) | messages/s (k) | frames/s (k) | busiest MB/s out | busiest MB/s to disk |
|---|---|---|---|---|---|---|---|---|---|
| 3 | 1× | (a) quorum | 1.70/1.74/1.43 | 0.59/0.60/0.50 | 1.4/1.4/1.3 | 292/292/290 | 3/3/3 | 6.8/6.8/6.8 | 4.9/4.9/4.9 |
|  |  | (b) groups | 2.88/2.91/2.04 | 0.98/0.99/0.70 | 0.9/0.9/0.5 | 472/470/347 | 2/2/1 | 9.5/9.5/8.3 | 5.2/5.2/5.0 |
|  |  | (c) log | 1.36/1.38/1.29 | 0.54/0.54/0.51 | 1.3/1.3/1.1 | 100/100/100 | 2/2/2 | 11.0/11.0/11.0 | 5.1/5.1/5.1 |
| 3 | 3× | (a) quorum | 2.90/2.78/2.85 | 0.97/0.95/0.97 | 1.3/1.3/1.3 | 858/857/857 | 3/3/3 | 20.4/20.4/20.4 | 14.9/14.9/14.9 |
|  |  | (b) groups | 3.13/3.15/3.14 | 1.05/1.07/1.07 | 0.4/0.4/0.4 | 632/636/598 | 1/1/1 | 20.5/20.6/19.8 | 14.3/14.4/13.9 |
|  |  | (c) log | 2.12/2.24/2.26 | 0.82/0.90/0.85 | 1.0/1.0/0.9 | 281/281/280 | 2/2/2 | 32.8/32.8/32.7 | 15.3/15.3/15.2 |
| 12 | 1× | (a) quorum | 6.70/6.86/6.51 | 0.63/0.65/0.62 | 5.6/5.6/5.5 | 622/622/623 | 62/61/60 | 7.2/7.2/7.2 | 1.8/1.8/1.9 |
|  |  | (b) groups | 8.29/8.17/7.97 | 0.75/0.74/0.73 | 4.7/5.3/5.0 | 772/798/792 | 53/58/55 | 7.6/7.7/7.7 | 1.9/1.9/1.9 |
|  |  | (c) log | 6.14/5.85/5.56 | 0.78/0.74/0.71 | 1.2/1.3/1.3 | 412/412/412 | 50/50/50 | 24.3/24.3/24.3 | 5.1/5.1/5.1 |
| 12 | 3× | (a) quorum | 8.15/8.07/7.47 | 0.80/0.79/0.72 | 5.5/5.4/5.1 | 1824/1823/1824 | 61/59/57 | 21.2/21.2/21.2 | 5.6/5.6/5.6 |
|  |  | (b) groups | 9.68/8.61/8.89 | 0.88/0.80/0.82 | 3.9/4.1/4.0 | 1757/1781/1776 | 45/47/46 | 21.2/21.4/21.4 | 5.7/5.7/5.7 |
|  |  | (c) log | 7.19/6.48/6.97 | 0.95/0.89/0.91 | 1.1/1.1/1.1 | 1198/1199/1198 | 60/59/59 | 73.0/73.1/73.0 | 15.3/15.3/15.3 |

CPU of all nodes at the peak, the agents' included. A read's comes from runs without commits; a commit's is the difference
to a run with them, made right after (`pairs.sh`), and is noisy. For (b) the runs were not back to back, and its nodes were close to saturation.

| nodes | design | µs a read | µs added by a commit | µs a commit with its 7.5 reads |
|---|---|---|---|---|
| 3 | (a) quorum | 25/23/23 | 30/14/1 | 217/190/176 |
| 3 | (b) groups | 46/36/45 | not separable | 361/365/264 |
| 3 | (c) log | 21/21/21 | 11/10/18 | 166/167/173 |
| 12 | (a) quorum | 91/100/103 | 91/79/59 | 775/834/830 |
| 12 | (b) groups | 138/88/134 | not separable | 1045/1019/996 |
| 12 | (c) log | 83/77/92 | 37/58/37 | 659/635/726 |

Two variants, in case the rivals were set up badly. With 12 groups in place of 256, (b) batches well and comes close to (a).
Without the overlap of barrier and record, (a) reads about 6 ms later.

| nodes | load | design | cores | read p50 | read p99 | commit p50 | commit p99 |
|---|---|---|---|---|---|---|---|
| 3 | 1× | (b) 12 groups | 1.74/1.72/1.56 | 14.9/15.0/25.8 | 20/21/79 | 36.7/37.1/62.1 | 50/52/130 |
|  |  | (a) no overlap | 1.53/1.40/1.50 | 19.8/18.8/26.1 | 30/27/47 | 32.8/30.9/42.8 | 46/44/71 |
| 12 | 1× | (b) 12 groups | 7.06/4.72/6.98 | 21.1/28.9/20.7 | 33/75/28 | 40.3/54.9/39.6 | 57/110/49 |
|  |  | (a) no overlap | 6.75/4.40/6.38 | 26.2/35.9/24.5 | 36/64/32 | 33.8/47.0/31.6 | 44/77/40 |

### Where the one log loses

| nodes | load | design | reads/s (k) | cores | busiest cores | busiest MB/s out | read p99 | commit p99 |
|---|---|---|---|---|---|---|---|---|
| 3 | 6× | (a) quorum | 278/246/274 | 2.81/2.61/2.89 | 1.06/1.00/1.06 | 34.4/30.5/34.1 | 1589/2068/1581 | 1628/2108/1620 |
|  |  | (c) log | 345/294/348 | 2.51/2.02/2.63 | 1.01/0.89/1.01 | 62.5/52.8/63.9 | 597/1553/364 | 632/1589/394 |
| 3 | 10× | (a) quorum | 230/223/244 | 2.71/2.58/2.79 | 1.06/0.98/1.04 | 29.1/28.1/30.6 | 5577/6775/5010 | 5613/6767/5045 |
|  |  | (c) log | 303/294/334 | 2.20/2.12/2.18 | 0.98/0.95/0.94 | 55.4/53.1/60.6 | 3990/5847/3588 | 4029/5874/3626 |
| 12 | 6× | (a) quorum | 361/310/360 | 9.39/5.46/9.01 | 0.90/0.57/0.85 | 42.3/37.4/42.3 | 50/963/55 | 72/985/79 |
|  |  | (c) log | 354/299/357 | 8.33/4.36/8.14 | 1.11/0.79/1.09 | 145.1/121.7/145.8 | 79/1385/66 | 118/1414/97 |
| 12 | 10× | (a) quorum | 591/608/582 | 10.36/10.62/10.26 | 1.02/1.03/1.02 | 69.5/71.1/68.8 | 216/283/344 | 238/306/367 |
|  |  | (c) log | 520/483/491 | 6.67/6.44/6.53 | 1.17/1.11/1.17 | 211.9/197.6/201.2 | 935/1219/1162 | 964/1247/1193 |
| 24 | 1× | (a) quorum | 60/60/60 | 8.13/9.86/9.41 | 0.41/0.48/0.47 | 6.9/7.0/7.0 | 443/58/62 | 454/79/85 |
|  |  | (c) log | 60/60/60 | 8.95/8.10/8.76 | 0.79/0.71/0.78 | 26.5/26.5/26.5 | 27/26/27 | 43/42/42 |

- **The leader's bytes.** It sends each record to two followers and to the session's replicas outside the group.
  At the peak that is 11 MB/s on 3 nodes, 24 on 12 and 27 on 24, against about 7 at the busiest node of (a): 1.6 to 3.8 times
  as much. It levels off with nodes, since a record goes to five at most, but grows in step with load: 73 MB/s at 3×,
  145 at 6×. Each voter also writes every record to disk, 5 MB/s at the peak, where (a) on 12 nodes writes 1.8.
- **The leader's CPU.** On 12 nodes it uses 0.71 to 0.78 cores against a mean of about 0.5, and on 24 nodes twice the mean.
  The busiest node of (a) falls from 0.63 to 0.47 cores between 12 and 24 nodes; the leader of (c) stays where it was.
- **The ceiling.** Offered 600,000 reads/s on 12 nodes, (c) served 483,000 to 520,000 and fell behind, with half the
  machine idle; (a) nearly kept up, though far outside the latency targets. At 6× the tail of (a) is already the better one.
  A node of the prototype is one goroutine, so the product's ceiling will differ, but more nodes will not raise it.
  On 3 nodes it is the other way round: (a) saturates first.
- **Failover**, not measured. Reads stop during an election in all three designs, because all need the sequencer.

### Latency in every configuration

The targets are a p99 of 25 ms a read and 50 ms a commit. A rate under 60 or 180 means that the design fell behind.
Stale verdicts did not depend on the design: 15 to 20% at the peak and 33 to 38% at 3×.

| nodes | load | pace | RTT | design | reads/s (k) | cores | read p50 | read p99 | commit p50 | commit p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| 3 | 1× | 2 | 0 | (a) quorum | 60/60/60 | 1.48/1.53/1.35 | 8.2/8.2/11.4 | 16/13/24 | 18.7/19.0/26.6 | 31/25/48 |
|  |  |  |  | (b) groups | 60/60/60 | 2.83/2.84/2.08 | 27.5/30.2/74.7 | 65/71/274 | 67.0/72.8/135.1 | 107/106/319 |
|  |  |  |  | (c) log | 60/60/60 | 1.22/1.24/1.04 | 7.3/7.5/14.8 | 12/14/30 | 14.4/14.9/29.5 | 20/26/52 |
| 3 | 1× | 2 | 2.3 | (a) quorum | 60/60/60 | 1.70/1.74/1.43 | 13.7/13.9/19.1 | 19/20/33 | 32.8/33.3/46.4 | 40/41/65 |
|  |  |  |  | (b) groups | 60/60/58 | 2.88/2.91/2.04 | 35.9/36.7/138.6 | 91/99/501 | 84.5/85.6/185.5 | 122/132/552 |
|  |  |  |  | (c) log | 60/60/60 | 1.36/1.38/1.29 | 12.8/12.7/15.2 | 18/17/24 | 25.4/25.2/30.7 | 34/32/43 |
| 3 | 3× | 2 | 0 | (a) quorum | 180/180/185 | 2.74/2.76/2.61 | 14.8/17.9/20.8 | 25/28/195 | 33.4/40.4/47.5 | 50/56/229 |
|  |  |  |  | (b) groups | 142/173/132 | 3.04/3.05/2.84 | 407.3/138.8/604.2 | 1458/577/1783 | 453.3/182.0/657.3 | 1498/619/1828 |
|  |  |  |  | (c) log | 180/180/180 | 2.20/2.12/2.07 | 13.3/12.6/11.8 | 24/26/24 | 25.9/25.0/23.0 | 45/48/45 |
| 3 | 3× | 2 | 2.3 | (a) quorum | 181/180/180 | 2.90/2.78/2.85 | 22.7/21.8/22.5 | 36/32/35 | 51.9/50.3/51.7 | 68/61/66 |
|  |  |  |  | (b) groups | 169/170/164 | 3.13/3.15/3.14 | 215.9/206.1/287.0 | 736/690/1044 | 268.3/257.9/340.4 | 779/736/1085 |
|  |  |  |  | (c) log | 180/180/180 | 2.12/2.24/2.26 | 18.0/17.4/19.5 | 31/25/32 | 36.2/35.1/38.9 | 56/47/57 |
| 12 | 1× | 2 | 0 | (a) quorum | 60/60/60 | 6.52/6.63/6.20 | 12.5/11.8/12.6 | 19/21/22 | 21.5/20.3/21.6 | 29/33/34 |
|  |  |  |  | (b) groups | 60/60/60 | 8.15/8.46/7.43 | 19.5/17.4/18.6 | 30/28/42 | 36.6/32.4/34.6 | 51/47/69 |
|  |  |  |  | (c) log | 60/60/60 | 5.69/5.62/5.17 | 10.2/10.2/10.6 | 16/17/25 | 17.2/17.3/17.9 | 25/25/39 |
| 12 | 1× | 2 | 2.3 | (a) quorum | 60/60/60 | 6.70/6.86/6.51 | 20.3/19.6/21.3 | 28/28/33 | 35.0/33.5/36.8 | 44/43/52 |
|  |  |  |  | (b) groups | 60/60/60 | 8.29/8.17/7.97 | 31.3/25.5/28.3 | 74/37/50 | 59.8/48.8/53.8 | 133/63/79 |
|  |  |  |  | (c) log | 60/60/60 | 6.14/5.85/5.56 | 18.7/17.8/18.1 | 27/24/25 | 31.7/30.0/30.5 | 44/38/40 |
| 12 | 3× | 2 | 0 | (a) quorum | 180/180/180 | 8.15/7.39/7.67 | 16.1/13.5/17.0 | 28/22/27 | 27.7/23.1/29.3 | 43/33/41 |
|  |  |  |  | (b) groups | 180/180/180 | 9.53/9.06/8.83 | 29.3/25.1/33.0 | 51/45/61 | 55.0/47.4/61.7 | 80/72/90 |
|  |  |  |  | (c) log | 180/180/180 | 7.06/6.64/6.64 | 14.8/12.8/15.9 | 29/21/26 | 25.6/21.9/27.8 | 46/35/43 |
| 12 | 3× | 2 | 2.3 | (a) quorum | 180/180/180 | 8.15/8.07/7.47 | 23.8/24.5/27.9 | 32/36/44 | 40.9/42.3/48.8 | 50/56/66 |
|  |  |  |  | (b) groups | 180/179/181 | 9.68/8.61/8.89 | 44.9/41.0/43.1 | 109/90/95 | 83.1/76.4/79.7 | 134/113/120 |
|  |  |  |  | (c) log | 180/180/180 | 7.19/6.48/6.97 | 21.8/22.0/23.3 | 31/33/33 | 37.3/37.8/40.2 | 50/54/53 |
| 3 | 1× | 0 | 0 | (a) quorum | 60/60/60 | 2.16/2.37/2.41 | 3.9/2.8/2.9 | 9/6/7 | 9.2/6.6/6.8 | 17/11/13 |
|  |  |  |  | (b) groups | 55/61/62 | 2.54/2.98/3.12 | 20.7/12.9/17.1 | 367/136/101 | 46.4/29.6/40.0 | 392/166/129 |
|  |  |  |  | (c) log | 60/60/60 | 2.19/2.04/2.19 | 2.4/2.7/2.4 | 10/5/5 | 4.8/5.4/4.7 | 15/9/9 |
| 3 | 1× | 0 | 2.3 | (a) quorum | 60/60/60 | 2.75/2.62/3.34 | 9.1/9.0/7.4 | 19/18/13 | 22.2/22.1/18.3 | 38/36/26 |
|  |  |  |  | (b) groups | 60/60/60 | 3.11/3.05/3.20 | 59.7/33.4/22.6 | 224/183/64 | 107.1/79.7/53.6 | 267/228/114 |
|  |  |  |  | (c) log | 60/60/60 | 2.52/2.35/2.91 | 9.3/9.0/7.3 | 18/17/13 | 18.7/18.2/14.8 | 33/30/24 |
| 3 | 3× | 0 | 0 | (a) quorum | 192/185/180 | 2.53/2.76/2.86 | 73.2/8.2/6.2 | 636/245/13 | 116.0/18.0/13.8 | 676/285/25 |
|  |  |  |  | (b) groups | 174/165/172 | 3.12/2.97/3.13 | 154.4/208.0/162.9 | 592/789/589 | 199.8/258.2/206.8 | 639/837/633 |
|  |  |  |  | (c) log | 180/168/180 | 2.55/2.23/2.46 | 4.5/9.0/4.2 | 9/306/18 | 8.9/18.1/8.3 | 16/330/30 |
| 3 | 3× | 0 | 2.3 | (a) quorum | 180/180/180 | 2.79/2.48/3.02 | 14.8/31.3/11.3 | 29/72/21 | 34.7/70.0/26.6 | 59/104/42 |
|  |  |  |  | (b) groups | 156/124/171 | 2.89/2.81/3.21 | 266.5/899.8/183.8 | 1196/2181/627 | 322.6/969.5/234.0 | 1243/2224/676 |
|  |  |  |  | (c) log | 180/181/180 | 2.65/2.62/2.93 | 11.6/12.8/9.1 | 27/51/15 | 23.5/25.4/18.1 | 46/90/27 |
| 12 | 1× | 0 | 0 | (a) quorum | 60/60/60 | 8.33/6.33/8.23 | 8.7/12.7/8.2 | 14/98/17 | 15.0/21.8/14.4 | 22/140/25 |
|  |  |  |  | (b) groups | 60/60/60 | 7.98/7.18/9.66 | 19.1/25.9/11.5 | 36/43/21 | 35.5/48.4/21.4 | 58/69/33 |
|  |  |  |  | (c) log | 60/60/60 | 7.92/7.71/8.86 | 7.3/7.9/4.9 | 21/29/10 | 13.9/15.0/9.4 | 35/48/16 |
| 12 | 1× | 0 | 2.3 | (a) quorum | 60/60/60 | 8.18/7.86/9.49 | 19.4/20.3/16.2 | 37/34/23 | 34.2/35.8/28.1 | 57/53/35 |
|  |  |  |  | (b) groups | 60/60/60 | 8.76/7.90/9.58 | 28.2/34.6/23.6 | 54/82/38 | 54.1/64.5/45.1 | 82/116/63 |
|  |  |  |  | (c) log | 60/60/60 | 8.95/7.45/8.88 | 11.7/18.0/11.1 | 18/203/16 | 20.7/32.3/19.5 | 29/250/25 |
| 12 | 3× | 0 | 0 | (a) quorum | 180/179/180 | 8.34/6.77/9.44 | 12.9/25.4/10.6 | 24/75/19 | 22.5/42.9/18.4 | 35/105/28 |
|  |  |  |  | (b) groups | 180/178/179 | 9.15/6.24/9.37 | 26.5/91.3/23.3 | 54/299/55 | 49.2/130.4/42.8 | 83/324/88 |
|  |  |  |  | (c) log | 180/179/180 | 9.15/6.13/9.42 | 9.2/23.6/9.9 | 26/70/23 | 17.1/43.6/18.5 | 43/107/38 |
| 12 | 3× | 0 | 2.3 | (a) quorum | 180/177/180 | 9.53/6.02/9.25 | 21.2/111.1/23.1 | 40/415/42 | 37.0/148.3/40.2 | 59/434/64 |
|  |  |  |  | (b) groups | 180/132/180 | 10.04/6.89/9.94 | 36.7/845.7/37.2 | 76/1735/75 | 67.6/880.4/69.2 | 103/1761/103 |
|  |  |  |  | (c) log | 180/180/180 | 9.53/9.08/9.54 | 16.2/19.7/16.5 | 30/36/28 | 28.9/35.5/29.7 | 47/57/45 |

## Wrong guesses and surprises

- **One round in place of two is not quicker by itself.** On 3 nodes with RTT 2.3, (a) overlaps barrier and record and
  reads as fast as (c): 9.1/9.0/7.4 ms against 9.3/9.0/7.3 unpaced. There (c) gains only on commits, which collect locally.
- **Frames cost more than messages.** Three times the load costs (c) on 12 nodes a fifth more CPU, while the same load on
  12 nodes costs four times what it does on 3. Frames rise from 2,000 to 50,000 a second, because gateways look up versions on
  every other node. That outweighs the choice of design: few nodes, or few partners a node, matter more.
- **Pacing every hop is too blunt.** At the peak on 3 nodes it nearly halves the CPU of (c), but adds about 5 ms to a read
  and 10 to a commit at RTT 0. On 12 nodes with RTT 2.3, even (c) has a read p99 of 27/24/25 ms, with no HTTP and no body yet.
  Pacing only where requests enter, and answering at once, should do better; it was not tried here.
- **A fixed pace gave misleading latencies.** Nodes kept the phase in which they started, and in two early runs the same read
  path had a p50 of 5.0 and of 7.3 ms, probably for that reason. Jitter was added before any run above.

## Why (c) stays

For the customer's load it uses the least CPU, syncs under a quarter as often on 12 nodes, and has the lowest latency.
It also has one protocol to get right, where (a) needs sealing, epochs and late records handled for each partition.
On 12 nodes its throughput ended at about eight times the peak, and from six times (a) had the better tail.
A cluster that must carry such a load should return to (a).

Not measured: more than 24 nodes; five voters; failures; the projections' checkpoints; and the small deltas that the
product also puts in the log, which add to the leader's bytes. Groups were never ticked, which spares (b) its heartbeats.
The prototype of (c) takes a barrier for every commit. These figures compare designs; they are not the product's.
