# What do three zones cost, and what does the loss of one?

**The problem.** Zones are up to 3.4 ms apart, and traffic between them is paid for. The leader could not be placed: after a few restarts it was in a far site, and stayed there.
Nothing had measured the bytes between zones, or a lost zone under load.

## The network

The kernel at hand has no netem. So [`bench/zones`](../bench/README.md#zones) gives each zone a namespace with a TUN device, and carries the packets itself, in about 100 lines.
That also counts and drops them, and needs no package. A round trip of 3.4 ms came out as 3.8 to 4.3 ms at the peak.

Unless it says otherwise, each figure is from workload `peak` (8,000 attempts a second on 200,000 shards), with TLS between nodes and six of 32 cores for each zone. All nodes shared one disk.
Every history was checked, and none had a violation. The limits were set before the first run.

## Bytes between zones

A node already asked its own zone first, but asked the leader last. On six nodes the leader's neighbour thus took every miss from another zone. Now the zone comes first, also for listings and rebuilds.

| six nodes, three runs each, alternately | bytes between zones for each attempt |
|---|---|
| the leader last of all (`33d56f3`) | 8,955, 9,145 and 8,797 |
| **the leader last in its zone** (`b4d2b9c`) | 5,957, 5,929 and 5,996 |

The floor is what must be stored in three zones. By reckoning that is about 5,900 bytes: two copies of the log at 1,100, two of a 15 KB blob for one accept in ten, and two thirds of the submissions at 1,500.
Three nodes, which fetch no body at all, measured 5,801 at a tenth of the load. So bodies no longer cross.

The price is that a leader with partitions serves its zone's misses. From 12 nodes on it has none. Nodes in its zone still take the feed from a follower, which is at most one more copy of the log, and spares the link that fills first.

## A lost zone

The zone is cut off and its nodes are killed. A second later its share of the agents starts again in the other two. These are the times of the agents that were there already, as p99 of reads / commits.

| | no accept for | before | in that second | the next ten | after the return |
|---|---|---|---|---|---|
| six nodes, the leader's zone | 320 ms | 33 / 49 | 382 / 413 | 35 / 59 | 45 / 105 |
| again | 320 ms | 24 / 29 | 382 / 413 | 31 / 38 | 46 / 110 |
| again | 320 ms | 22 / 27 | 397 / 413 | 27 / 32 | 38 / 64 |
| twelve nodes with two groups, one run | 300 ms | 81 / 233 | 397 / 503 | 45 / 136 | 242 / 447 |

The loss of a follower's zone could not be seen: 22 / 27 ms in that second. With groups the return was slow for three seconds, while holders fed the replicas that caught up.

**What failed: the rebuild.** I had expected the election to be the hard part. But with a zone away for 35 s, the rebuild that starts at 20 s took the reads' p99 to 262, 602, 614, 421, 191 and 126 ms in six seconds,
and the whole absence to 247 / 447 ms. Four nodes that had half as many agents again were copying 3 GB, 16 partitions at a time.

| option | |
|---|---|
| never rebuild a lost zone | One more lost node would then leave partitions with no majority, for as long as the zone is away. Not built. |
| slow all rebuilds | One lost node is a small share of the work, and its rebuild restores all the slack. Not built. |
| **one move at a time for each four nodes**, for moves out of a lost zone into one that has the partition | See below. |

That was first tried on four cores of a busy machine, with the data in memory, once each.

| | 5% of the peak, on 40,000 shards | 15%, on 60,000 | there, the reads' p99 in each second from 20 s | moved in 11 s, of 256 |
|---|---|---|---|---|
| the usual pace | 42 / 58 | 97 / 252 | 267, 163, 163, 64, 81, 107, 45, 134, 163 | 256 |
| **one at a time** | 26 / 42 | 51 / 136 | 307, 46, 31, 36, 30, 33, 22, 30, 29 | 53 |

So the rebuild takes about five times as long. The check of the last run was cut short by a time limit.
The first second is as slow as before. The lost zone's vote moves then, and its new member is sent the whole log, which is the next thing to look at.

[Three runs at the peak](measurements.md#f1de01b-the-rebuild-of-a-lost-zone) then gave 42 / 119, 45 / 114 and 41 / 83 ms for the whole absence, against the 247 / 447. Two seconds are still slow, where six were.

## The leader's zone

`--leader-zone` is a wish, which the leader reviews with its other duties. Nothing is ordered during a transfer, so the heir must be near the log's end.
The lead went back to its zone in each of the three runs above, and accepts never stopped for more than 30 ms.

Two rules already move the lead: off a slow disk, and to a member that hears more nodes. A bare preference would send it straight back, for ever.
So an heir must hear as many nodes as the leader, and one that has given way declines for five minutes. It must also have been well for 5 s, and that doubles with each transfer that fails.

`cluster lead` names the leader's term, so a delayed message moves no later leader.

**A wrong guess.** At a tenth of the scale the commits' p99 was 200 ms with no fault, and I suspected TCP's retransmission timer. It was the turns of hot shards: with `--turns=false` it was 51 ms.
