# What an attempt sends, and what lateness adds

## The problem
On sixty servers with no roll call, an attempt of the workload `million` sent 9 to 20 messages between nodes. A gateway sent 107 MB/s, and the kernel took more time than Readgate.
The slowest 1% waited 10 to 27 s. And late links made the feed and the relays send more.

## How it was counted
24 nodes with one group ran on one machine of 32 cores, with the roll call patched out. Each of 18 gateways had 300 attempts a second, and there were 150,000 shards.
Each run measured 7 s just after seeding ("warm"), and 7 s after all nodes had been killed ("cold"). Caches were nearly empty in both. No history was checked.
The figures are the nodes' `readgate_peer_` metrics, with calls and replies added. A write to a socket is what costs the kernel, so writes count for more than messages.

These are medians of three runs before any change, for each attempt.

| kind | messages | writes | bytes | why it is sent | what sets the count |
|---|---|---|---|---|---|
| `contents` | 3.35 | 2.90 | 36,200 | A third of reads miss the cache | time: one call in 1.5 ms |
| `relay` | 1.89 | 0.97 | 1,500 | The submission, and the sent set in the same packet | time: one in a tick |
| `verdicts` | 0.96 | 0.90 | 150 | Its results | the same |
| `witness` | 1.22; cold 2.18 | the same | 30 | An announcement must outlive its gateway | one for each batch that writes answers |
| `empty_past` | 1.09 | 0.93 | 30 | Whether a session is new | one call for each session that the gateway has not got |
| `push` | 0.64 | 0.64 | 3,200 | The feed | time: two streams, each every 16 ms or sooner |
| `stage` | 0.55 | 0.55 | 2,500 | One write in ten is a blob, for three replicas | the workload |
| all | 11.3; cold 12.3 | 9.5; cold 10.6 | 47,700 | | |

**The least that this design needs** on sixty servers, at 430 attempts a second for each gateway and a tick of 3.5 ms, is about 6.5 writes. That is arithmetic:
0.66 each for a submission, its verdicts and an announcement, 3.1 for misses, 0.43 for three streams of the feed, 0.55 for blobs, and 0.4 for heartbeats and the log. The answers to agents are 8.5 more.
Only the blobs grow with the load. So a busier gateway sends fewer for each attempt, and these counts say little about a cluster's capacity.

**Most of the 107 MB/s is the agents' own content.** At 550 attempts a second, 7.5 reads of 15 KB are 62 MB/s. The 48 KB between nodes are 26 more, and three quarters of that is shards that a cache lacked.
With two million shards more reads miss than here. That, and the tunnel that carried the packets, probably make up the rest.

## The changes

| change | by itself |
|---|---|
| **A read that lacks a guess stays in a batch.** After a restart the leader's window is short. Each read of an uncached shard then left its batch to wait for its version, or for a second round, and was announced alone. It now sleeps with no goroutine, and shares a later batch. | Cold, `witness` fell from 2.18 to 1.47. The read p99 rose from 21 to 27 ms, since such reads waited for a timer and then for the tick. |
| **Those reads join the next poll's batch.** | Meant to take that wait away. **Not shown:** the runs that had it restarted so soon after seeding that few reads lacked a guess. |
| **The question whether a session is new goes with the calls for content,** from version 10. A first read waits for it in its batch, where it used to ask for its stake as well. Before `finalize` nothing is asked in advance. | `empty_past` and `contents` together fell from 4.4 to 3.6 messages, and from 3.8 to 3.5 writes. With agents that changed nodes all the time they fell from 18.4 to 5.0 messages, and from 6.4 to 4.1 writes. |
| **A feed's source has three times as long as the quickest has lately taken,** up to 240 ms. A node's own pause no longer counts against it. | With round trips of 40, 70 and 100 ms, pushes took 656, 195 and 141 KB, and now take 172, 90 and 95. Pulls fell from 414, 305 and 154 to 71, 69 and 62, where quick links take 66. |
| **A relay has four times as long as the link to the leader has lately taken,** from 80 to 320 ms. | With round trips of 70 and 100 ms, all 600 submissions went to the leader with their payloads. Now none does. The onset of lateness still sends a gateway there for a second, which is how it learns. |

The last two were counted on seven nodes in simulated time, for 600 reads in 3 s; see `TestLateLinksAddNoWork`.
At 550 attempts a second for each gateway, all changes together took 6.8 messages to 5.7, and 5.5 writes to 5.1, in one run.
**None of this saved CPU on loopback:** an attempt took 2,290 to 2,530 µs before, and 2,260 to 2,350 after. Whether fewer packets help on separate machines was not measured here.

We expected `empty_past` to become free, and it saved only a third of its writes. Its calls had been sharing packets with `contents`, and a gateway with six sources gathers too briefly to call each of them anyway.
The run with wandering agents was an accident. One process had more agents than it could open files, and each failure moved an agent to the next node.

## The slowest 1%
One gateway, which also held partitions, was starved while the others had their usual load. Each row is one run. Its own agents could not move.

| the gateway | p99 of the other nodes' reads, ms | of its own reads and commits, ms | `/routez` |
|---|---|---|---|
| stops for 300 ms in 600 | 18 | 319, 326 | fails after 3 s |
| stops for 3 s in 4 | 22 | 2,876, 3,052 | fails |
| shares one core with three busy loops | 22 | 319, 1,090 | passes |
| with eight | 19 | 8,378, 8,546 | fails after 5 s |
| with two, at 550 attempts a second | 74 | **11,276, 11,276** | **passes throughout** |
| the same, with `648e9fd9` | 55 | 14,020, 14,300 | fails after 6 s |

So a starved node does not hold up the others: its partitions are asked for elsewhere. The seconds are those of its own agents. Once they offer more than it can serve, each waits 3.3 s in its queue,
gets a 429, pauses for up to 10 s and comes back to the same node. Three such gateways among 51 have 6% of the agents.
A node that loses its cores in small slices misses few ticks, so [it is not found slow](slow-nodes.md), and balancers kept sending it agents. That this is what happened on sixty servers is inferred.

Commit `648e9fd9` had a node fail `/routez` for a minute if it was overloaded while most others served a third more with ease. **It was taken back.**
On sixty servers at their capacity the nodes that did so went from 1 to 20 in 30 s. Their agents filled up to 17 of the others, and the rate fell from about 27,000 accepts a second to 16,000.
Each node that is emptied makes the next one overloaded, and no node knows how many have gone. A starved node's own agents therefore still wait.

| option | why it lost |
|---|---|
| Fail whenever the node is overloaded. | The first node to fill up serves as much as any. Near the cluster's capacity, one after another would be emptied. |
| Close the connection with each 429, so that only the excess moves. | Each agent has waited 3.3 s by then, and a cluster that is full everywhere would pay for a handshake with each refusal. |
| Read the host's stolen time. | It misses a neighbour in the same system, and says nothing of whether the node keeps up. |

## What is left
- `contents` is half of all writes. Halving it takes twice the wait for each miss, or half as many nodes with partitions. A call could ride with the reply to the peer's own, which by arithmetic saves a quarter.
- Announcing once in a tick would save 0.3 to 0.5 writes. But a gateway that is killed would then cause more needless rejections.
- Two paths still add work when a node is late; both were only read. Requests whose deadlines are over 100 ms apart, as after a stall, each leave their batch. And those that admission has held are submitted every millisecond, and not once in a tick.
- With round trips of over 125 ms a relay brings no verdicts within 0.5 s, and is still left.
