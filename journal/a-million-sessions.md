# Do a million sessions make 80,000 attempts a second?

## The question
Release 7 [held 59,000](many-servers.md) within the waits, and missed them after the leader's loss. Since then every commit has gained a roll call, which grew with the square of the nodes, and then [the canvass](canvass.md) in its place.
One machine holds neither a million connections nor a tenth of that load. **So the question for separate machines is what this build carries, and what ends it.**

The cluster is the one that release 7 had, so that the figures can be compared: 120 servers with four cores, in four groups. A process there may have 20,000 open files, so the agents need 64 machines.
The workload is [`million`](../workloads/million.toml). Its agents keep a timetable, where the earlier ones rested between tasks, so a slow answer now counts against every request that it holds up.

These limits were set before the first run.

| what | limit |
|---|---|
| each ten seconds, on all nodes | 97% of the offered attempts, and a p99 within 100 ms for reads and 250 ms for commits |
| the leader loses power | accepts stop for at most 0.7 s. Only that second is left out above |
| any request | an answer within 4 s, and none given up |
| the history | no violation, with clocks declared good to 50 ms |

## The first run: a collapse at a third of release 7's rate
The build was "Mark holders in --behind-http-proxy, and explain a switch's stray value". The agents were to start over 60 s, and to offer 59,000 attempts a second.
**The cluster gave way at about 25,000, twenty seconds into that ramp, and never came back.** It then made 3,300 a second, and refused 80,000 to 150,000 requests. No history was checked.

These figures are from the first ten seconds, at about 17,000 attempts a second, when hardly any request was refused yet.

| | |
|---|---|
| the typical read | 44 ms, of which 21 on the links |
| the typical commit | 143 ms, of which **93 in the roll call** |
| commits that asked every node | 62% |
| messages between nodes for each attempt | 73, of which 44 were the roll call's and 6 admission's news |
| a ping between nodes | 21 ms, against 2 to 4 when idle |
| a server's four cores | 20% computing, 42% in the kernel, 35% idle |

So three mechanisms that cost nothing on twelve nodes answer lateness with more packets, and packets make these links late.

- A node's mark has room for 32 flags. Once commits take 60 ms that is too few, and every commit needs a canvass.
- A commit whose tally is old, or whose canvass is late, asks all 119 other nodes itself.
- Each node at which requests wait asks all others for [their places](admitting-attempts.md), and each of them answers up to 1,000 times a second.

**The wrong guess** was that a flat count of messages from 6 to 48 nodes on one machine would hold on 120. Loopback is never late, so no fallback was ever taken there.

## The second run
[Lateness now leads to a canvass](many-nodes-ask.md), and never to a call to all. That was shown on 120 nodes in memory, where packets cost nothing. **Is release 7's rate back on real links, and what is the next limit?** The machines and the limits are the same.

**No. It collapsed twice more**, on the build "Ask the question of a million sessions again". No history was checked, and the leader's power was never cut.

| | the first run | the second | the third, on the second's cluster |
|---|---|---|---|
| the agents start over | 60 s | 60 s | 150 s |
| attempts a second at the start | 17,000 | 17,000 | 7,500 |
| the typical read then, ms | 44 | 94 | 75 |
| the typical commit | 143 | 480 | 263 |
| commits that asked every node | 62% | 1% | 1% |
| messages for each attempt | 73 | 29 | 42, at 14,000 |
| a node's mark was behind by, ms | 170 | 1,070 | 1,490, at 14,000 |
| the most that was reached, for 5 or 10 s | 28,000 | 20,000 | 14,000 |
| afterwards | 3,300 | 3,800 | 3,000 |

The calls to all are gone, and the waits are worse. **The packets have moved to the leader.** In the third run a ping to it took 33 ms, where other nodes' took 4 to 7. Its machine spent 39% of its time in the kernel, and Readgate used 1.3 of its four cores.
In release 7 only four relays spoke to the leader. Now each of 105 gateways also sends it marks and canvasses, and is asked to declare. Late marks make every commit need a canvass, which makes the marks later.
Each of these two collapses began within seconds of a hand-over of the lead. Stalled commits were then told to all nodes as doubts, at 58 messages and 318 KB for each attempt, and indexing their flags took a third of the leader's CPU.

The two clusters had other hosts, and we did not choose the best machines for the members, as release 7's run did. In the second, one holder's host took 60% of its cores. So some of the difference is the machines.
Release 7 was also measured with warm caches, and [collapsed too](many-servers.md#the-collapse) when its million came at once. Release 8 has never run at this size.

## The fourth run
From 48 nodes on, a follower now [takes the marks and the canvasses](many-nodes-ask.md) in the leader's place. **Does that give the leader its link back, and what rate is then held?** This run begins at a quarter of the target, so that there is a figure to state.

**It gave the leader its link back, and the waits are kept up to 10,000 attempts a second.** The agents started over 100 s, towards 20,000 a second. These are the nodes' own times, for ten seconds each.

| attempts a second | read p50 / p99, ms | commit p50 / p99 |
|---|---|---|
| 10,100 | 23 / 64 | 26 / 91 |
| 11,600 | 21 / 67 | 71 / **323** |
| 15,500 | 22 / 93 | 208 / **499** |
| 20,000 | 34 / **224** | 332 / **1,005** |
| 21,600 | 66 / **709** | 481 / **1,621** |

The typical read fell from 75 ms to 22, on other machines. But after twenty seconds the marks failed, and every commit needed a canvass. The lead then moved twice, and the 30 measured seconds made 16,200 of 20,000 attempts, with 13,600 requests given up.
Only a fifth of the agents had started while the waits were kept. No history was checked.

## The answer
**No. This build keeps the waits at 10,000 attempts a second on 120 servers, and gives way at about 20,000. Release 7 kept them at 59,000.** So 120 servers now carry about what [twelve](twelve-servers.md#the-fifth-run) do.

What stands in the way is the rule that a commit hears of every first copy that any node knows. It rejects stale retries that release 7 accepted, and it is the one cost that grows with the cluster.
[The bug](bugs/large-cluster-collapses.md) has the last loop, and three cures. Until one is built, a fleet that needs more should have a cluster for each team.
