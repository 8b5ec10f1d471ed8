# Failover within 0.7 s

`TestLosingTheLeaderDelaysByAtMost700ms` loses the leader in five ways, on 3 and 6 nodes, and takes the slowest request
on the other nodes. All times are simulated, with 1 ms a hop and syncs that take no time. It found two ways past the limit.

## A deaf leader: 790 ms
A leader that can send but not receive keeps its followers quiet until Raft's check of its majority fails, which takes
one to two leases of 280 ms. The followers then waited their own 300 to 400 ms.

I considered having such a leader stop its heartbeats earlier, and did not build it: any stall of that length would then
cause an election. In `99cc6f5` the leader stands for election as soon as it has stepped down, and a follower takes a
pre-vote from its own leader as it takes a broken connection.

## Split votes: 730 ms to 1.07 s
Followers draw their patience from ten ticks. Two that drew the same granted each other's pre-votes, split the vote and
waited again. It showed in 3 of at most 250 runs.

A wider spread would make it rarer and every failover slower. In `8fc5cd7` the member with the shorter log, or else the
lower seat, leaves the round to the other. After it, none of 480 runs passed the limit. The simulated nodes tick in
step, so real ones should collide less often; that was not measured.

## A leader paused in mid-round, on 6 nodes: 636 ms
Real processes had shown a gap in accepts of 610 to 690 ms. That gap did not come again, in 23 pauses on today's build and the one of
that day (300 to 490 ms), but the longest *wait* was often just over 600. Elections took about 300 ms each time that I looked.

Simulated time showed the same once the leader was cut from its followers 3 ms before the pause. Gateways then know of a position that no running
replica has. A query hears "behind" from those, asks the paused one last, and gives it 500 ms, although the others catch up as soon as there is a leader.
On 3 nodes the test did not show it.

| change, each on top of the last | longest wait in 6 runs, ms |
|---|---|
| none | 547 to 636 |
| the feed keeps hedging after a new leader's empty entry (a wrong guess, dropped) | 547 to 635 |
| a new leader reports its predecessor silent at once, not 500 ms later | 545 to 577 |
| a query starts over when a replica that it waits for is reported silent | 318 to 356 |
| the same without the first (`d6231f0`) | 317 to 326 |

On real processes, nine pauses each, alternately: the longest wait was 339 to 405 ms before and 319 to 339 after, and the gap 290 to 320 in both.
No timeout of the election was touched, so false elections are no likelier.

## A silent leader: from 300 ms to 120
[The check of the promises](promises.md) missed the p99s in every run in which the leader was paused or cut off. The cause is only arithmetic. Such a fault lasted 5 to 7 s, and nothing is answered in its first 0.32 s.
That holds more than one commit in a hundred, since a thinking agent's next request is its commit. A killed leader costs 30 to 50 ms, because its connections break. So an election is cheap, and the wait for it is not.

| option | verdict |
|---|---|
| Count the p99 over a longer fault. | It would pass from about 30 s on, and help no agent. |
| Shorten the timeout for all. | Not built. A loaded host, or a distant zone, has gaps of 100 ms, and would elect again and again. |
| **Give up after 90 ms, and stand after 120, if the leader has had no gap of 80 ms in the last 3 s, and the follower none of 40.** | A stall that recurs costs one election at most. The pre-vote needs a majority that thinks the same. |

The leader of real nodes was paused for the 5 s that were measured, with the agents on the other nodes. Each figure is one run on eight cores of its own, and is the commits' p99 and longest wait, in ms.

| | before | after |
|---|---|---|
| Three nodes, 96 agents that think for 200 ms | 278, 307 | 123, 156 |
| The same by MCP | 283, 307 | 153, 173 |
| 400 paced attempts a second | 262, 360 | 95, 176 |
| Six nodes, 96 agents | 257, 301 | 78, 156 |
| The same by MCP, whose commits then wait 150 ms for the lost node | 262, 301 | 228, 233 |
| Six nodes, paced. The pause seems to have missed the leader in both runs | 103, 169 | 101, 176 |

The longest read fell from about 310 ms to about 120. Reads' p99 was under 12 ms in all these runs, so they do not show the miss for reads that the check had. It would now be about 120 ms at worst, which is still over 100.
Three nodes that shared 16 cores with a load of 70 to 100 held no election in 160 s, though commits took up to 0.6 s. Nor did three on two cores, in five bursts of 4,000 agents after 4 s of calm.

The check's commit p99s of over 500 ms fit another wait, which stays: a commit waits 500 ms for the node that served its fetch, and some agents had fetched at the lost leader. We did not trace them.

## One follower's watch is enough
That rule needed both followers to have heard a punctual leader for 3 s. So it [did not help](promises.md#why-the-early-election-does-not-mend-the-p99s) when a fault came a second after another had healed.
It could also be wrong once in every 3 s, and [twelve servers](cold-leader.md) had a needless election before their load began.

| option | verdict |
|---|---|
| A follower that has just come back counts any leader as punctual. | Not built. After each election all would, so a cluster with usual gaps would elect without end. |
| **One follower must have kept watch. Another agrees if it too has heard nothing for 80 ms, and has not itself seen this leader late.** | In memory, four pauses that each came 1 s after a follower's return held requests for 306 to 326 ms, and now for under 250. |
| **If a leader that was deposed early speaks within its lease, nobody is given up early for five minutes.** That is undone if it goes on to be found slow. | In memory, a stall of 170 ms every 6 s, on whoever led, caused ten elections in a minute. It now causes one. |

So a real failure within five minutes of a brief stall takes 300 ms again. Reads in the very second of a failover can still pass 100 ms: they had 110 on twelve nodes.
