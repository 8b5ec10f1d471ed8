# A busy leader, and a cold one

## The problem
Each of the first runs on [twelve servers](twelve-servers.md) had a leader that was found slow with most of its cores idle. It handed over, its heir did the same within 4 s, and the fleet collapsed.
The log did not say which score had done it. So the first change was to make it say so.

**The wrong guess was loss.** The leader sends most, all its links are busy, and every other node is judged by an idle one. We built for that before the next run, in which the kernels sent next to nothing twice.
The score was the leader's own *stops*, at 100 to 139 against a limit of 100. In the same seconds the gateways mostly scored its replies under 35. So it had not been stopped.

An execution trace showed the cause. The goroutine that orders commits made steps of about 20 ms, one after the other. It also served the ticks of 10 ms, so it lost every second one, and a lost tick counted as a stop.

## Why the steps were long
At 4,400 attempts a second ordering took 31% of a core on average, and a fifth of that was the check of [packs](packs.md). The leader searched a pack's hashes once for each write since the gateway's own check.
The number of those writes is the rate times the delay. So a leader that fell behind had more to do for every commit. At 8,000 a second and a delay of 0.3 s, which an election may leave, that alone would fill its core.

| option | result |
|---|---|
| Have gateways ask for the writes more often | Not built. Their questions wait in the same queue. |
| Send a commit back once its claim is old | Not built. That adds rounds just when the leader is behind. |
| **Index the latest 32,768 writes by hash, and go through the pack or the writes, whichever is cheaper** | Chosen. It takes 384 KB, and a pack's sorted hashes walk the index in order. |

`BenchmarkPack` has 1,000 reads, with cold hashes. These are µs for each commit, in three alternating runs on a crowded machine.

| writes since the gateway's check | before | after |
|---|---|---|
| 30 | 6.8, 8.6, 7.4 | 6.4, 6.4, 5.0 |
| 100 | 11.0, 10.1, 9.8 | 6.9, 7.1, 6.6 |
| 1,000 | 58, 44, 40 | 6.9, 7.9, 5.5 |
| 8,000 | 314, 279, 251 | 12.4, 11.4, 11.4 |

A commit with no pack, such as the first after a miss, still has a Bloom filter that is tested against each write.

## When the lead moves
These are in addition to [the earlier rules](slow-nodes.md).

| change | why | what it gains by itself |
|---|---|---|
| Ticks are counted on a goroutine that never waits for a step. | To be busy is not to be stopped. A step that holds up a heartbeat still counts. | In memory, a node with steps of 20 ms was slow, and now is not. One with steps of 200 ms still is. |
| An heir keeps the lead if it turns late just as its predecessor recovers. That is judged after 3 s, and holds for five minutes or until the heir is twice as late. | Only a change of leader can show that leading is the cause. | In memory, work that slows any leader moves the lead once, where the limit was three times. On twelve servers it stayed with the first heir, in the next run. |
| A member that has given way does so again at once, if its score is twice as bad. | A real node that was stopped for five sixths of the time kept the lead, since it had given way half a minute before and led for only 4 s. | In memory, five faults 10 s apart each move the lead. Before, one did not. |
| A packet that arrives twice is not lost. A busy link is forgiven 2%, and each tenth of a second weighs the same. | Our wrong guess. It stays, since a former leader's loss took about 25 s to fade, by arithmetic, and the rule above needs it to fade at once. | Nothing that we saw. It adds about a second to finding a loss of 5%. |
| A node that does not lead is named only after 2 s over the limit, or at twice that. | Busy gateways were named for about 5 s, with scores of 100 to 142, and each time their agents were sent away and back. One pause counts for 90. | It has only a table's test. |

We did not build these.

- **A higher limit for a leader.** One that runs half of the time would then keep the lead for over 5 s.
- **Judging a leader on an idle connection of its own.** Ten packets a second cannot show a loss of 5% within 5 s.
- **No heir hands over within 15 s.** A second real fault would then go unanswered for minutes.

Real nodes in network namespaces, with a firewall that drops packets at random, lost the lead after these seconds. Each figure is one fault. The third and the last change were not in that build.

| the leader | three nodes, 24 attempts a second | three, 800 | six, 480 |
|---|---|---|---|
| loses 5% both ways | 2.4, 2.3 | 2.8, 3.0 | 2.5 |
| loses 5% of what it sends | 3.5 | 3.3 | 3.3 |
| loses 5% of what it is sent | 2.6 | 3.7 | 2.4 |
| stops for 250 ms of 300 | 0.2 | 0.1, 1.9 | 0.1, 1.8, **never** |

The shortest were elections. The one that stayed led to the third change. With all five, the same six faults on six nodes took 0.2, 1.9, 2.3, 1.8, 2.8 and 2.6 s.
Links of 24 Mbit/s with short queues, which the load filled, made neither the old build nor the new hand over, in one run each.

## What a cold leader costs
This is arithmetic for 250,000 sessions of 1,000 reads and 8,000 attempts a second, over the 31 s in which each session commits once.

| the new leader lacks | before | now |
|---|---|---|
| packs' hashes: rounds | 250,000 more, each with a second judgement | only for the commits that were under way. A gateway notes the term in which they were kept |
| their bytes | 32 MB a second into the leader, 1 GB in all | the same |
| its heap | grows by 1 GB, at about 6 µs of ordering for each commit | the same |
| the time to check the commits that have queued up | about 100 µs each after a gap of 0.3 s, which is 80% of its core | under 12 µs |
| the windows of writes and sessions | nothing, since followers keep them | the same |
| those too, if it has lately led or restarted | a question to a replica for each session, and for each shard that a gateway reads | the same |
| revoked tokens | one refresh of each node's table | the same |

**Followers could keep the hashes.** That would save the 32 MB a second, which is a fourteenth of those machines' links, for half a minute. But every new pack would go to three nodes for ever, and each member would hold the gigabyte. We did not build it.
Nor did we build one filter of all packed shards in place of the packs. It needs no state for a session, but sends every commit back once anybody's library is written a few dozen times a second.

Twelve nodes on one machine ran 6% of the fleet, once. The lead was moved, and 40 s later the leader lost power, so that the first leader took over with empty windows.

| | p99 of reads and commits, in that second | in the worst of the next 35 |
|---|---|---|
| the hand-over | 10 and 35 ms | 20 and 25 ms |
| the loss of power | 110 and 166 ms | 25 and 88 ms |

Submissions grew from 4 KB for each attempt to between 7 and 8.5, for one think. Nothing else grew by more than 0.6 KB until the lost node's partitions were rebuilt. The election was over 0.12 s after the leader's last word.

## A stand-in
On twelve servers at 8,000 attempts a second, the leader lost power. There was a new one in 0.15 s, and the rate held. Twenty seconds later a busy gateway was given the lost member's vote.
A large cluster's members serve no agents, so it failed `/routez`, and its 35,000 sessions went cold to the six others. That ended the run.

| option | verdict |
|---|---|
| Leave the vote empty for minutes. | Not built. One more failure would stop the cluster. |
| Lend the vote, as after a clean stop. | Not built. Nothing is balanced during a loan, and a lost node may never return. |
| **A member that has partitions keeps its agents, and is the last to lead. It keeps the partitions while any node is down.** | Chosen. It needs no new state in the map. |

If the lost node returns and is not `--prefer-member`, the stand-in stays a member. Its partitions then move, and its agents after the last of them.
Twelve real nodes ran 4% of the fleet through a loss of power, once. The stand-in went on passing `/routez`, and the history had no violation. The p99s were 180 and 247 ms in the second of the loss, and at most 58 and 156 after it.

## What is left
- The first hand-over for lateness that leading causes still happens. If the heir takes over 3 s to turn late, so may another: 120 servers had two, 24 s apart.
- There the leader spent 0.26 of a core on ordering, in a collapse, and 0.46 on counting nodes' marks. Its cost at 80,000 attempts a second has not been measured.
- A gateway that load alone keeps over the limit for 2 s is still named, and loses its agents.
