# Among many nodes, lateness must not fan out

Chosen: **from 24 nodes on, a commit asks all only for a doubt. For anything that is merely late it has a canvass, and calls are rarer.**
The code is `large.go` and `index.go` in `internal/gateway/rollcall`.

## The problem
[Marks](marks.md) and [the canvass](canvass.md) had never run on 120 servers. There, at 16,000 attempts a second, 62% of commits asked all nodes. That was 44 of an attempt's 73 messages, and 93 of a commit's 143 ms.
The packets filled the links, marks lagged by 170 ms, and more commits asked. The cluster collapsed at about 25,000, where release 7 had carried 59,000.

A call to all was the answer to every mishap, since on three nodes it is the cheapest safe one.

| a commit asked all if | in a large cluster it now |
|---|---|
| its node's tally was over 0.1 s old, of another map, or had one of its flags | has a canvass, and asks all only if that has the flag too |
| a canvass had taken 0.1 s, within the last second | waits 0.5 s for it, or until the leader changes, and then tries another. It needs a leader anyway |
| its node had a call to all pending, or had made none for 2 s | has a canvass. That call is still made, but nobody waits for it |
| it had forgiven reads, as a quarter do, and no node was away | has a canvass; [see below](#what-is-now-accepted) |
| it had to ask a second time | chooses whom to ask again, up to three times |
| it was quick, and an answer to its session had been late | does so only if that was another node's. This holds in any cluster |
| over half of the nodes had archives that the leader had yet to merge | gets a canvass's answer from an index of the archives as they are. So does any cluster |

## Archives
Every node keeps a refused copy's flag for an hour, so after any overload all have large archives. The leader merged them at a pace that kept their sending to 4 MB/s, and until then a node had neither mark nor declaration. A new leader's first merge could block the next for 12 s.
It also encoded the merged archive anew for each reply, which was 52% of its CPU. A reply that timed out was sent again in full.

An archive is now encoded once, and a node is sent it again only after the time in which all could have had it. A tally without it vouches for nobody, so its node has canvasses. Those never needed the archive at the gateway.

| for a canvass's archived flags | verdict |
|---|---|
| Search each node's archive. | That is 120 searches for each of some 300,000 flags a second. |
| Send the commits' flags to the nodes. | The leader would send about 150 MB/s. |
| **The leader counts who has each flag, and changes that by the difference between a node's two archives.** | One lookup. It also shows a flag that only the asker has. |

## The calls that remain
A node could ask 4,000 questions a second, in a cluster of any size, and these asked 3,200. Calls to all now have an eighth of that. A commit with a real doubt waits up to 0.24 s for its turn among 120 nodes.
A call to one node had no gap of its own, so a slow node was asked by every commit of the cluster. Each node now asks it once in 60 ms. A canvass waits 50 ms for stragglers, and not 20, since every node asks each one that it misses.

## What is now accepted
A commit with forgiven reads is rejected if its own node cannot reach another. With a canvass it has that node's word through the leader. So for up to 2 s after a cut between those two nodes alone, **it is accepted where it was needlessly rejected**.
After that the call to all has found the cut. Marks [have this difference already](marks.md#forgiven-reads), without the bound.

No stale plan passes, since the word is the same. The canvass's model now has a node that restarts, and the simulation's audit holds such a commit to all that the nodes knew. Half of its processes act as in a large cluster.

We also ran the tests of roll calls with every cluster taken for large. Two verdicts changed: this one, and a kill at the commit's instant, which marks admit too. One test counted the call that nobody waits for.
In two a node stalls, and the first commit took 108 and 369 ms, against limits of 100 and 200: it waits for the canvass, and then for that node. That is why small clusters keep their way.

**Wrong turn.** At first a canvass waited out its 0.5 s for a leader that had fallen silent, and such a commit took 612 ms. It now takes 410, with the election.

## Results
These are 120 nodes in simulated time, with links of 10 to 25 ms each way. Each has one agent, who thinks for up to 0.3 s. Each cell is one run of 936 commits, before and after.

| | commits that asked all | questions of a node, a second | median commit, ms | the slowest |
|---|---|---|---|---|
| no fault | 286, 0 | 79, 43 | 119, 163 | 245, 214 |
| a dead node, and two slow ones | 180, 0 | 103, 50 | 196, 197 | 549, 424 |
| all marks are lost | 930, 0 | 188, 45 | 126, 176 | 149, 216 |
| motions are lost for a second | 287, 0 | 82, 41 | 118, 161 | 244, 1,197 |
| 3,000 refused copies | 440, 0 | 132, 52 | 129, 178 | 252, 265 |

The questions that remain are those of the call in 2 s, and do not grow with the load. The others did, up to their bound.
**The price is 45 ms for a commit that needs every node's word,** where links are free, as these are: a canvass has two round trips and two gaps, and a call to all one of each.

On 24 real nodes, three runs of each build in turn had no violation. Their times say nothing, since the host withheld 61% of the cores in the one that we looked at.

### Not for twelve nodes
In [a fleet on twelve servers](where-the-time-goes.md#at-the-full-rate) 44% of commits ended in a call to all, so we tried taking twelve for large. This is simulated time, with one node dead, one that stutters, and 420 agents. Each cell is one run.

| a message takes, ms | questions, as small and as large | median commit, ms | p99 |
|---|---|---|---|
| 2 to 6 | 5,042, 4,530 | 42, 42 | 130, 138 |
| 2 to 22 | 37,086, 5,013 | 111, 154 | 303, 328 |
| 2 to 42 | 38,472, 10,962 | 185, 288 | 608, 858 |

It saves messages and costs time. On those servers the questions and their answers were 2 of an attempt's 7.3 messages, and the waits were what missed. So the threshold stays.

## The leader's packets
With all that, 120 servers collapsed again. Under 1.5% of commits asked all, but every other had a canvass. At 7,500 attempts a second the leader sent 12,000 messages a second, and got about as many. An empty call to it took 33 ms, against 4 to 7 elsewhere.

| the leader's messages a second | |
|---|---|
| questions of a canvass | 3,560 |
| its answers to motions | 2,290 |
| tallies | 2,170 |
| verdicts, Raft, heartbeats and the rest | 4,100 |

Our wrong guess was that a cost which grows only with the nodes would be small enough. [Groups](groups.md) exist because it is not, and we had counted those packets and let them pass.

| option | verdict |
|---|---|
| A third of the canvasses. | It leaves the leader 5,000 of the 8,000, and adds 60 ms to each commit that needs one. |
| Go through the groups' relays. | A canvass would take two more hops each way, and the relays would need the archives. Not built. |
| **From 48 nodes on, another member takes marks and motions, and canvasses are half as frequent.** | The leader gets none, and builds no index when it is new. Any node's tally is true, so no verdict can change. |

The price is a new way to wait. If that member falls silent, the commits that are in a canvass wait up to 0.5 s before they turn to the leader. [A third loop](bugs/large-cluster-collapses.md) is left.
