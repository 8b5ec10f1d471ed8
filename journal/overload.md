# An overloaded cluster keeps its rate and its leader

## The problem
Past their capacity, sixty servers made fewer accepts, and not as many. Rejections rose from 10% of attempts to over 30%, and the lead moved from one busy node to another.
The roll call was the main cause, and has its own entries. This one is about the lead and about admission.

## The lead
A busy leader was named slow, or given up after about 95 ms of silence. Both rules compare it with something that a large cluster lacks: other nodes with the same work, or its own last three seconds.

A leader is now **laden** while the cluster is large and the log takes 5,000 positions a second. Followers then wait for its whole lease, and its stops and delay must be 2.5 times as bad to count. Loss counts as before.

| option | verdict |
|---|---|
| Judge by the leader's use of its cores | Not built. On sixty servers a third of them were idle, and followers would need a new message. |
| Blame load only at a rate that no leader has yet carried promptly | Not built. In a collapse the rate falls. |
| Three times the limit | A leader that was frozen for 200 ms of every 240 kept the lead for over 5 s. |
| **2.5 times** | That leader loses it within 5 s, and one that is frozen for 200 ms of 500 keeps it. |

**The cost:** the silent loss of a laden leader holds requests for 322 ms in memory, where an early election takes about 150. A deaf one takes 557.
It is not enough by itself. With three members on one core, the leader's score passed 250, and the lead still moved. Less work in progress is what kept it.

## Admission's news
Each node at which newcomers waited asked all others for their places, which cost 40 bytes an attempt for each that asked. That helps only attempts that use several nodes.
Among twelve or more, a node now asks only if over a quarter of its commits follow no read that it has served. In the model, 24 overloaded nodes whose agents stay put send nothing.

To remove the news would let each read of a roaming agent wait as a newcomer. **With roaming agents, or many that write without reading, it still costs what it did.** Smaller clusters always ask, since each node there serves some read of most attempts.

## The work in progress
### The cause
[The window](admitting-attempts.md) was made for nodes whose own cores are full. For anything else it waited until requests took 0.4 s, and then held a trial: if less work made them no quicker, their time became the usual one.
But a node that holds back alone only gives its share to the others. So trials failed, each failure let that node queue more, and that failed the others' trials. The windows ended at their limit of 32 MiB.
And 0.4 s for each of eight requests is already enough to have a third of attempts rejected.

The model now has such a cluster: six nodes with idle cores share a bottleneck, over links of 30 ms. With no queue it would reject about 12% at its capacity.

| law, at twice the load | share of capacity | rejected | commits' p99 | |
|---|---|---|---|---|
| release 9's | 72 to 78% | 33 to 34% | 1.1 to 2.0 s | |
| the same, with an aim of twice the usual time once it has been late | 78% | 33% | 2.5 s | The first failed trial spreads as before. |
| **sway**: by the clock, all widen and narrow their windows each second, and shrink them if their requests' time follows | 90% | 20%, falling to 15% | 165 ms | It lost on real nodes. |
| **ration**: an aim of twice the usual time, which all measure together in a lull | 89% | 19% | 0.2 s | Chosen. |

The sway needs no usual time at all. But its signal is a factor of 1.5, which a real leader's stalls drown, and it is blind once requests take longer than its half second. Twelve real nodes made 1,182 accepts a second with it, and 2,122 without, in one run each. Its commit is "Try a window that sways by the clock".
A lull's signal is a factor of three, and the least time in a round is not raised by a stall.

These were wrong in the ration's first forms.

- **Times by Little's law** swing by a factor of four when requests end in waves. A cluster in which every request timed out then passed for a sound one. Each usual request is now timed.
- **Begun attempts had four times the window,** so it bound nothing. Under a ration they wait at the gate, the oldest first.
- **A window that followed the present rate** fell to its floor when links turned slow, since each cut lowered the rate. With 150 ms links the next five seconds had 18% of capacity where 60% was offered. They now have 48%, and reads wait 0.6 s at p99. Release 9 holds nothing back there, so that is a cost.
- **A window of 32 MiB on a quiet node** let a whole flood begin before the first late sample.

The model's small cluster with a link of 100 ms went from 87% of its capacity to 82%. The other small fleets moved by 2% at most.

### Real nodes
The question for a quiet machine was what twelve nodes keep when their gateways have idle cores. It had 32: one or two for all three members, 11 for the agents, and the rest for the gateways.
The workload was `million`, with 39,000 agents and 100,000 shards of up to 6 KB. It ran for 35 s, of which the last 20 count. Both builds have the new roll call and the laden leader. **Each row is one run, and no history was checked.**

| members' cores | offered | window | accepts/s | rejected | given up | elections |
|---|---|---|---|---|---|---|
| 1 | 16,000 | release 9's | 2,378 | 53% | 4,548 | 1 |
| | | **the ration** | **9,172** | 26% | 0 | 0 |
| | | the same, from 60 ms on, with 1.5 times the usual time | 8,616 | 25% | 5 | 0 |
| 2 | 24,000 | release 9's | 6,162 | 50% | 0 | 0 |
| | | **the ration** | **11,456** | 30% | 0 | 0 |
| | | the same, from 60 ms on, with 1.5 times the usual time | 11,848 | 28% | 0 | 0 |

Below capacity, at a third of those loads, 21% and 25% were rejected. The capacity itself was not searched for. The best five seconds of release 9's window with two cores, on the old roll call, made 12,356.
In the first ten seconds of each flood the ration made only 6,100 to 8,000, while the attempts that had begun at once were worked off.

On the old roll call, with one core and 12,000 offered, release 9's window made 2,113. A ration that began only at 0.4 s made 3,302: most nodes stayed just under that, and starved the rest. Hence the 0.1 s. A fixed window of 512 KiB made 5,423.

## What is left
[A later entry](ration.md) has the ration on and off on real nodes, and what was then mended.

- Five times the load, and the waits after it has fallen, were not measured on a large cluster. In the model, new tasks' reads had a p99 of about 1.2 s ten seconds after the load fell, while 18,000 agents were still behind.
- Rejections stay some 5 to 7 points above those with no queue.
- Where the nodes' smallest windows together fill the bottleneck, as with 24 nodes for 3,000 attempts a second, the model still rejected 30%, with a late form of the ration.
- The simulation's nodes have no window, so it covers none of this.
- Three real nodes, and `bench/overload`, were not run again with the ration.
