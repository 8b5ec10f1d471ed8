# Who validates a commit

**Choice: the sequencer, against a window of recent writes.** It was the first design's choice, made on reasoning, and
the trials bear it out: prepare and vote costs more CPU, takes a round longer, loads the leader *more*, and starves the
writers of shards that many agents read.

Both prototypes and every run's figures are in `trials/` at commit `fb5f6ab`. [read-logs.md](read-logs.md) describes the harness,
the traffic, the checker and the machine, which was shared. Every cell gives all three runs; latencies are in ms.

## The problem

A commit is accepted only if all its recorded reads are current at its place in one total order. The versions lie in
partitions on many nodes. One sequencer that checks every commit looks like a bottleneck; the usual way round it is to
let the partitions check their own shards.

| design | how |
|---|---|
| window | The gateway sends the reads to the leader, which checks them against its last 65,536 writes and logs the verdict. |
| vote | The gateway sends each read to one replica of its shard, which checks the version and takes a lock: shared, or exclusive for the write. The decision goes into the log, and the feed releases the locks. A taken lock aborts the round; the gateway tries three more times, then gives up. |
| vote, synced | The same, with all three replicas asked, two needed, and each vote on disk first. |

Plain "vote" is a lower bound, since its locks would not survive a crash. The decision goes through the one log in both
variants, because the contract gives every commit a position in one order that respects real time. Read records go through the log throughout.

## Results

All verdicts were right. Of 24 side-by-side pairs at each pace, how often the window had the lower figure, and the vote's median ratio to it:

| pace | CPU | commit p50 | commit p99 | read p99 |
|---|---|---|---|---|
| 2 | 24, 1.12× | 24, 1.34× | 24, 1.59× | 21, 1.23× |
| 0 | 20, 1.05× | 24, 1.50× | 22, 1.68× | 21, 1.33× |

The next four tables are at pace 2 and RTT 2.3. CPU is that of all nodes, at the peak; what a commit adds is the difference to a run without commits.

| nodes | design | µs a read | µs added by a commit | µs a commit with its 7.5 reads | accepted/s a core |
|---|---|---|---|---|---|
| 3 | window | 21/21/21 | 11/10/18 | 166/167/173 | 5017/4823/4837 |
| 3 | vote | the same | 31/37/28 | 187/195/183 | 4850/4543/4886 |
| 3 | vote, synced | the same | 56/61/44 | 211/218/200 | 4247/4118/4492 |
| 12 | window | 83/77/92 | 37/58/37 | 659/635/726 | 1249/1298/1120 |
| 12 | vote | the same | 171/168/61 | 796/740/750 | 1135/1208/1189 |
| 12 | vote, synced | the same | 228/207/140 | 850/782/830 | 1055/1146/1071 |

| nodes | load | design | cores | busiest cores | syncs/s (k) | messages/s (k) | frames/s (k) | busiest MB/s out |
|---|---|---|---|---|---|---|---|---|
| 3 | 1× | window | 1.36/1.38/1.29 | 0.54/0.54/0.51 | 1.3/1.3/1.1 | 100/100/100 | 2/2/2 | 11.0/11.0/11.0 |
|  |  | vote | 1.52/1.67/1.44 | 0.57/0.62/0.54 | 1.3/1.3/1.0 | 131/132/131 | 3/3/2 | 16.5/16.5/16.6 |
| 3 | 3× | window | 2.12/2.24/2.26 | 0.82/0.90/0.85 | 1.0/1.0/0.9 | 281/281/280 | 2/2/2 | 32.8/32.8/32.7 |
|  |  | vote | 2.29/2.64/2.57 | 0.85/0.96/0.94 | 0.8/0.7/0.6 | 376/376/331 | 2/2/1 | 49.9/49.9/44.7 |
| 12 | 1× | window | 6.14/5.85/5.56 | 0.78/0.74/0.71 | 1.2/1.3/1.3 | 412/412/412 | 50/50/50 | 24.3/24.3/24.3 |
|  |  | vote | 6.61/6.26/6.35 | 0.79/0.75/0.78 | 1.3/1.3/1.2 | 533/533/533 | 58/59/57 | 33.1/33.1/33.1 |
| 12 | 3× | window | 7.19/6.48/6.97 | 0.95/0.89/0.91 | 1.1/1.1/1.1 | 1198/1199/1198 | 60/59/59 | 73.0/73.1/73.0 |
|  |  | vote | 7.36/6.64/7.62 | 0.97/0.88/0.98 | 1.0/1.0/1.0 | 1524/1565/1570 | 60/60/60 | 96.4/99.6/100.0 |

Aborts, as shares of commit attempts. "Stale" is the right verdict on an old read. "Retries" are rounds lost to a lock.
Of the commits that gave up, 99% had reads that were all current. "Hot writes" are those to the 20 most read shards:
only 30 to 45 a run at the peak and about 110 at 3×.

| nodes | load | design | stale % | retries % | gave up % | hot writes accepted % |
|---|---|---|---|---|---|---|
| 3 | 1× | window | 17.3/18.8/17.2 | 0.0/0.0/0.0 | 0.00/0.00/0.00 | 59/78/77 |
|  |  | vote | 9.9/10.8/10.0 | 1.4/1.8/2.3 | 0.17/0.20/0.22 | 14/18/6 |
| 3 | 3× | window | 35.8/35.8/34.7 | 0.0/0.0/0.0 | 0.00/0.00/0.00 | 48/50/45 |
|  |  | vote | 18.4/18.9/17.7 | 4.7/4.5/6.6 | 0.40/0.41/0.55 | 2/2/3 |
| 12 | 1× | window | 18.3/18.1/17.8 | 0.0/0.0/0.0 | 0.00/0.00/0.00 | 70/72/71 |
|  |  | vote | 10.4/11.0/10.3 | 1.5/1.7/1.9 | 0.13/0.17/0.21 | 12/15/5 |
| 12 | 3× | window | 34.5/35.7/33.7 | 0.0/0.0/0.0 | 0.00/0.00/0.00 | 46/59/52 |
|  |  | vote | 18.3/18.9/18.9 | 3.7/3.6/3.6 | 0.35/0.36/0.37 | 2/3/2 |

The synced vote, at the peak:

| nodes | load | design | cores | syncs/s (k) | messages/s (k) | busiest MB/s out | commit p50 | commit p99 | gave up % |
|---|---|---|---|---|---|---|---|---|---|
| 3 | 1× | vote, synced | 1.64/1.70/1.59 | 1.4/1.2/0.9 | 133/133/134 | 17.6/17.6/17.8 | 32.0/36.3/44.7 | 44/70/214 | 0.14/0.18/0.29 |
| 12 | 1× | vote, synced | 6.88/4.23/6.91 | 5.6/4.1/5.5 | 606/600/605 | 33.6/33.4/33.6 | 40.9/74.8/41.3 | 56/123/58 | 0.19/0.23/0.15 |

### Every configuration

| nodes | load | pace | RTT | design | reads/s (k) | cores | read p99 | commit p50 | commit p99 | stale % | gave up % |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 3 | 1× | 2 | 0 | window | 60/60/60 | 1.22/1.24/1.04 | 12/14/30 | 14.4/14.9/29.5 | 20/26/52 | 17.4/19.4/17.3 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 60/60/60 | 1.47/1.48/1.26 | 13/13/31 | 20.0/20.2/31.0 | 31/29/73 | 12.0/11.1/10.3 | 0.12/0.10/0.18 |
| 3 | 1× | 2 | 2.3 | window | 60/60/60 | 1.36/1.38/1.29 | 18/17/24 | 25.4/25.2/30.7 | 34/32/43 | 17.3/18.8/17.2 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 60/60/60 | 1.52/1.67/1.44 | 19/19/36 | 32.7/34.3/46.5 | 43/47/82 | 9.9/10.8/10.0 | 0.17/0.20/0.22 |
| 3 | 3× | 2 | 0 | window | 180/180/180 | 2.20/2.12/2.07 | 24/26/24 | 25.9/25.0/23.0 | 45/48/45 | 36.7/33.4/35.4 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 171/180/180 | 2.35/2.47/2.56 | 315/33/38 | 122.2/46.8/50.0 | 358/87/93 | 17.5/18.7/18.6 | 0.60/0.37/0.35 |
| 3 | 3× | 2 | 2.3 | window | 180/180/180 | 2.12/2.24/2.26 | 31/25/32 | 36.2/35.1/38.9 | 56/47/57 | 35.8/35.8/34.7 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 180/180/159 | 2.29/2.64/2.57 | 169/51/509 | 52.8/57.7/75.7 | 240/109/553 | 18.4/18.9/17.7 | 0.40/0.41/0.55 |
| 12 | 1× | 2 | 0 | window | 60/60/60 | 5.69/5.62/5.17 | 16/17/25 | 17.2/17.3/17.9 | 25/25/39 | 17.4/16.2/17.9 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 60/60/60 | 6.29/6.30/5.96 | 16/17/35 | 22.1/22.6/23.5 | 30/32/66 | 12.3/12.5/12.9 | 0.12/0.12/0.13 |
| 12 | 1× | 2 | 2.3 | window | 60/60/60 | 6.14/5.85/5.56 | 27/24/25 | 31.7/30.0/30.5 | 44/38/40 | 18.3/18.1/17.8 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 60/60/60 | 6.61/6.26/6.35 | 25/24/37 | 37.9/36.9/40.3 | 51/50/74 | 10.4/11.0/10.3 | 0.13/0.17/0.21 |
| 12 | 3× | 2 | 0 | window | 180/180/180 | 7.06/6.64/6.64 | 29/21/26 | 25.6/21.9/27.8 | 46/35/43 | 35.1/33.8/34.4 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 176/180/180 | 7.30/7.53/7.07 | 168/26/29 | 37.5/33.7/35.9 | 230/54/62 | 19.4/19.7/19.9 | 0.29/0.29/0.32 |
| 12 | 3× | 2 | 2.3 | window | 180/180/180 | 7.19/6.48/6.97 | 31/33/33 | 37.3/37.8/40.2 | 50/54/53 | 34.5/35.7/33.7 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 174/179/180 | 7.36/6.64/7.62 | 232/41/41 | 49.7/49.7/52.5 | 308/84/86 | 18.3/18.9/18.9 | 0.35/0.36/0.37 |
| 3 | 1× | 0 | 0 | window | 60/60/60 | 2.19/2.04/2.19 | 10/5/5 | 4.8/5.4/4.7 | 15/9/9 | 19.1/17.5/17.0 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 60/60/60 | 2.40/2.43/2.28 | 7/11/10 | 6.7/8.4/7.2 | 15/22/19 | 15.0/16.6/16.1 | 0.03/0.04/0.02 |
| 3 | 1× | 0 | 2.3 | window | 60/60/60 | 2.52/2.35/2.91 | 18/17/13 | 18.7/18.2/14.8 | 33/30/24 | 18.4/17.4/15.4 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 60/60/60 | 2.78/2.87/2.97 | 26/19/15 | 23.3/21.4/19.3 | 55/45/34 | 10.3/10.7/13.5 | 0.17/0.12/0.10 |
| 3 | 3× | 0 | 0 | window | 180/168/180 | 2.55/2.23/2.46 | 9/306/18 | 8.9/18.1/8.3 | 16/330/30 | 35.1/35.7/33.4 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 180/156/180 | 2.82/2.50/2.80 | 12/630/13 | 13.5/55.6/12.3 | 27/672/27 | 23.8/18.9/23.5 | 0.17/0.50/0.16 |
| 3 | 3× | 0 | 2.3 | window | 180/181/180 | 2.65/2.62/2.93 | 27/51/15 | 23.5/25.4/18.1 | 46/90/27 | 35.6/34.2/32.9 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 155/179/180 | 2.62/2.76/3.14 | 756/52/17 | 241.8/43.9/24.8 | 806/104/44 | 17.2/18.9/20.4 | 0.65/0.40/0.23 |
| 12 | 1× | 0 | 0 | window | 60/60/60 | 7.92/7.71/8.86 | 21/29/10 | 13.9/15.0/9.4 | 35/48/16 | 16.9/17.7/17.8 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 60/60/60 | 8.33/7.41/9.22 | 118/21/12 | 22.3/20.0/12.7 | 175/39/23 | 11.4/12.8/13.8 | 0.11/0.11/0.08 |
| 12 | 1× | 0 | 2.3 | window | 60/60/60 | 8.95/7.45/8.88 | 18/203/16 | 20.7/32.3/19.5 | 29/250/25 | 15.8/18.0/18.7 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 60/59/60 | 9.23/8.15/9.08 | 20/538/27 | 27.2/43.0/29.6 | 41/594/51 | 11.5/9.8/10.5 | 0.16/0.21/0.13 |
| 12 | 3× | 0 | 0 | window | 180/179/180 | 9.15/6.13/9.42 | 26/70/23 | 17.1/43.6/18.5 | 43/107/38 | 34.7/35.8/33.0 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 180/177/180 | 9.26/5.41/9.38 | 32/222/32 | 30.1/117.9/35.2 | 63/271/65 | 20.3/17.8/20.0 | 0.27/0.51/0.25 |
| 12 | 3× | 0 | 2.3 | window | 180/180/180 | 9.53/9.08/9.54 | 30/36/28 | 28.9/35.5/29.7 | 47/57/45 | 33.2/35.8/33.6 | 0.00/0.00/0.00 |
|  |  |  |  | vote | 180/181/180 | 9.74/9.75/9.72 | 44/47/38 | 47.0/50.8/43.8 | 93/95/77 | 19.4/19.3/19.5 | 0.36/0.39/0.33 |

## Wrong guesses and surprises

- **The vote accepts more commits, and that is its worst fault.** It showed about 10% stale verdicts against 18%, and 7,200
  accepted commits a second against 6,600; at 3×, 17,000 to 19,400 against 15,500. In accepted commits a core it draws about
  level, and at 3× it led in two runs of three. Both pass the checker, so a count of writes to the hottest shards was added, and explains it: some commit nearly always
  holds a shared lock on such a shard, its writers give up, it stops changing, and its readers stay current. At 3× the vote accepted
  2 or 3% of those writes and the window about half. Locks that queue would be fair, and should lose this gain; they were not built.
- **The vote does not relieve the leader.** The window's check is a few map lookups on a message that the leader must order anyway.
  With the vote, the log carries each commit's read set so that locks can be released, and the feed takes each verdict to every
  node that voted: 33 MB/s out against 24 on 12 nodes, and about the same CPU. Releasing locks from the gateway would move those bytes off
  the leader, at the price of more messages and of locks orphaned by a dead gateway; it was not built either.
- **The vote has less room.** On 3 nodes at 3× it fell behind the offered load in 4 of 12 runs, and the window in 1. Other work
  on the machine may have set these off, but delay holds locks longer, and retries rose to 6 to 8% in them.

## Why the window stays

Check and write are one step, so there are no locks, no needless aborts and no coordinator to recover.
Its own cost was not exercised here: a read older than the window needs a refresh from its partition, and these agents
think for under a second, so no commit needed one. Agents that think for longer than the window lasts pay that extra round.
