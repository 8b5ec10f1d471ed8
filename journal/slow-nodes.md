# A slow node is a failed node

## The problem
A leader that was stopped for 250 ms of every 300 kept the lead for as long as the test ran. Raft asks only that a majority hears it within 300 ms.
Agents on the other nodes had p99s of about 285 ms for reads and 300 ms for commits. With 5% of its packets lost they had 227 and 260 ms.
Every health check passed. To kill that leader would have cost 0.1 s.

The hard part is the control. In an overloaded cluster every node is late, and moving the lead or turning agents away then only adds to the trouble.

## What to measure
We wanted no new messages. Every node already sends each member a heartbeat ten times a second, and gets a reply. So we logged those replies on three real processes, for 12 s in each case.
The figures are the milliseconds in each second by which the gaps between replies exceeded 120 ms, on the leader's two links.

| the leader | measured by the followers | measured by the leader |
|---|---|---|
| is sound, idle or at 800 accepts a second | 0 to 1 | 0 |
| stops for 100 ms of 200 | 221, 225 | 346, 346 |
| stops for 30 ms of 60 | 2, 2 | 209, 209 |
| stops for 83 ms of 100, as under a CPU quota | 0, 5 | 668, 668 |
| loses 5% of its packets, in six runs at three loads | 27 to 406 | 27 to 413 |

That showed two guesses to be wrong.

**Others need not see a slow node late.** The first idea was that two nodes must both see a third late. But a quota's period is 100 ms, and so is a heartbeat's. Each reply was then equally late, and the gaps were even.
The node itself always notices, since it counts ten ticks between heartbeats and misses those in which it does not run. So a link has the worse of its two ends' measures.

**Loss cannot be timed within seconds.** TCP mends most losses at once. The rest cost 200 ms each, which sets the p99, but one link had only two of them in 12 s. Two hiccups of a sound host look the same.
More frequent probes would not help: each would bring about the quick repair of the one before. The kernel counts the packets that it sends again, and load does not disturb that count. It takes one `getsockopt` for each reply.

Round trips' times were not used. They need a baseline for each link, or a distant zone would be slow.

## The first rule
A link's score adds its late time and its share of repeated packets, each over a limit, and fades over 5 s. A node's score is that of its best link to a member, since a slow node spoils all of them.
It is slow if that is over the limit, and four times both the median node's score and the best link between two members.

- Fewer than half of the nodes can be slow, and none is if all are equally late.
- With two members up nobody can tell which is slow. Every commit then waits for both, so it does not matter which leads.
- One gap counts for less than the limit. So one pause or restart names no node, and stalls that recur do.

Every member keeps the scores, so a new leader needs no time to learn them. The leader's list goes out with its replies.

An idle link carries 20 to 50 packets a second, so chance matters. These runs were in memory, on idle clusters, with 60 lossy leaders for each row, and 15 minutes for each rate of loss on all links.

| limit of loss | time to move the lead from a 5% loser | moves with 0.5%, 1% and 3% loss everywhere |
|---|---|---|
| 1% | 0.5 to 2.7 s | 16, 12, 5 |
| 1.5%, and what has been usual counts for two minutes more | 1.4 to 4.0 s | 0, 0, 4 |

An earlier form forgave each link its first lost packet. That made a link look prompt beside the others, and also missed a lossy leader.

## Moving the lead
Two rules moved the lead already, each with its own timer, choice of heir and guard against flapping: one for a member that hears more nodes, and one for the operator's zone.
They and the new one are now three rows of one table, with one loop. No row gives the lead to a slow member, and a slow member stands last in an election.
A stalled disk keeps its own rule, since that looks at every tick and cannot wait for an heir that is near the log's end.

Leading may itself be what slows a node. We weighed a bar on members that have lately given way, which leaves no heir after two real faults, and a back-off, which still moves the lead a dozen times in five minutes.
Instead a member that has given way within five minutes stays if it turns slow within 15 s of taking the lead again. Three members then make three moves at most.

## Results
Three real processes, with 800 attempts a second on the two sound nodes unless a row says otherwise. Each row is one run, at the first limit of loss above.

| the leader | the lead moved after | p99 of reads and commits, from 5 s on |
|---|---|---|
| stops for 250 ms of 300 | 1.8 s | 6 and 60 ms |
| stops for 100 ms of 200 | 1.7 s | 9 and 60 ms |
| stops for 83 ms of 100 | 2.0 s | 7 and 78 ms |
| loses 5% both ways | 1.1 s | 5 and 56 ms |
| loses 5% of what it sends, at 50 a second | 1.1 s | 4 and 52 ms |
| loses 5% of what it is sent, idle | 2.4 s | 5 and 56 ms |

What is left of a commit's wait is probably the roll call, which still asks the slow node.

On six nodes, at the final limits and 600 attempts a second, a lossy leader lost the lead in 1.2 s. A stuttering member was named in 2.0 s, and a node that was no member in 1.6 s.
The other nodes' agents then had p99s of at most 6 ms for reads and 104 ms for commits. Each name was withdrawn 3 to 13 s after its fault had ended, and the lead did not move back.

As the control, the workload `closed` overloaded three sound nodes to p99s of 0.3 to 1.2 s, on one shared core and on a core each. No node was named, and the lead stayed. Nor did either happen at the final limits, with three nodes on a core each, or six on two cores.
With all agents on the leader and the other two idle, the leader was named once, and the lead went to an idle member.

## An independent test
Three to six real nodes shared one core, unless a row says otherwise. The limits were set beforehand: the lead moves within 5 s, the node is named for as long as it is slow, and nothing moves when all are busy.
Stops of 250 ms in 300, 50 in 60, 25 in 30 and at random lost the lead in 1.6 to 2.8 s, and 5% of loss in 1.2 to 2.8 s. So they did with five members, and just after an overload. Floods moved no lead. These cases failed:

| case | what happened | cause | now |
|---|---|---|---|
| 5% of loss during a flood | The leader stayed, and commits had a p99 of 2.9 s. | Delay and loss were one score, and the flood made all links late. | They are judged apart. The lead moved in 1.3 s and 2.4 s. |
| stops of 280 ms in 290, or 250 in 300 during a flood | The name came and went, and `/routez` answered 200 in between. | Ten ticks took over 2 s, so the node's measures expired between its heartbeats. | A heartbeat goes once a second at least, and silence ends a name only after 10 s. |
| a stutter while the third member is dead | Nobody was named. | One link cannot say which end is slow. | A node also measures its own stops. It was named in 1.6 s. |
| 5% of inbound loss | The name was withdrawn after 7 s and after 18 s. | Our rule dropped packets by port, and the transport dialled around it. | The test drops them on any connection. |

Members now also measure their links to the other nodes. So each link has two ends, the best link between members is no longer needed as a yardstick, and a node that only loses what it is sent is found.
Without its delay added, a lossy leader took 2.5 to 3.7 s to lose the lead, so the limit of loss is 1.2%. Eight runs at 2 to 1,000 attempts a second then took 1.4 to 3.8 s. With 1% of loss everywhere nothing moved in two runs of 45 s.
With 3% the lead moved three times in 45 s, since the followers' idle link shows less loss than the leader's. So twice as much of the usual loss is now remembered; that was not run again.

Two ways lost.

- **Own stops in place of the links' delay** is simpler. It misses a node whose network freezes while it runs, as an existing test showed at once.
- **A name that lasts 10 s after the last bad score,** in place of one that lasts down to half of the limit. It kept the lead from returning to a zone that had been steady for 7 s.

**Starvation in small slices is not found while the node keeps up.** A leader that stops for 10 ms of 12, or shares its core with five busy loops, misses few ticks. It kept the lead, and agents on the other nodes had p99s of 37 to 74 ms for reads and 44 to 94 ms for commits.
With its own share of 1,500 attempts a second, the one beside the loops lost the lead in 3.8 s and 5.1 s. We measured how late each tick is served, as a share of the time:

| node | late |
|---|---|
| sound, idle or busy | 6 to 13% |
| stopped for 5 ms of 6; for 10 ms of 12 | 26%; 49% |
| beside five busy loops | 43 to 63% |
| sound, in a flood | 20 to 60% |

So that measure would find them. But it cannot tell them from a leader that is merely the first node to fill up, and turning agents away from that one takes a third of a small cluster's capacity at its peak. The waits are within the promised ones, so we left it.

## What is left
- These rules [misjudged a busy leader](cold-leader.md), and have been added to.
- A node whose every packet is delayed by the same time is far, and not slow.
- With two members up and no other node, loss on their link names neither.
- Nothing is measured until the cluster speaks version 9.
