# What one node doubts, all nodes act on

Chosen: **a node tells every other node of each doubt, and a commit that could overtake such news also asks them all.**
At first only a commit after a replaced stale read asked. The sections up to "Widened" describe that first form.
A doubt is the first copy of a commit that has no outcome, or a cancellation that is not in the log. The code is `internal/gateway/rollcall` and `internal/gateway/elsewhere.go`.

## The problem
A node knew [a retry's first copy](first-copies.md), and kept a refused cancellation, only for commits that came to itself. The docs tell agents to retry at any node.
They also said that no server could do better, which is untrue while the first node lives and can be reached.
The independent check of clients' records, by a model, counted 139 stale accepts under [kb7](bugs/kb7-retry-after-503.md) and 30 under [kb11](bugs/kb11-lost-cancellation.md) in 1.7 million requests.

## The design
- **Telling.** A copy is told of when it is refused or breaks off, or has waited in the server for 250 to 500 ms. A notice is told of when it is refused, or has waited 50 ms for the log.
  This goes straight from node to node, since most doubts arise for want of a leader. A node goes on trying for ten minutes, and starts again for a peer that has restarted.
- **Asking.** News can be overtaken, so a commit holds a *roll call* if its session has a *renewal*: a fetch that may have replaced a stale read, with no accepted commit since.
  A commit of which its node has been told asks too, for the exact date. A node first reads what lies in its sockets, and then answers with what it has seen or heard.
- **Acting.** A retry's span is widened to its first copy. A notice is logged by the commit's own node, before the commit is judged. Both can only reject.
- **A silent node** is waited for once, for 150 ms. After that it is not waited for until it has answered an empty call within that time, which is repeated until it does.
- **Many nodes.** Commits share a call, and the gap between calls grows with the cluster. So a node sends at most 4,000 questions and 500 reports a second.
  With 120 nodes a commit that asks would wait up to 30 ms for its call. That is calculated, and was not measured.

This took the place of the hold that a kept notice put on its sender's commits at one node, except for [one that came before the node knew the naming](bugs/notice-cancels-other-sessions.md). A renewal also has the time of its answer, which narrows [kb8](bugs/kb8-first-byte-window.md).

## Options
Only the last was built. The others are reasoned, and have no figures.

| option | why not |
|---|---|
| A fetch asks before it replaces a stale read. | A cancellation comes after the fetch. And the fetch's node would learn of the copy, where the retry goes to a third. |
| Every commit asks. | It needs no renewals, but the plain PUT would pay a round trip and a barrier, and wait for the slowest of all nodes. |
| Only commits after a renewal ask, and nobody tells. | A retry still overwrites a sibling, since that takes no fetch. A doubt dies with its node. |
| Nodes tell, and nobody asks. | A retry overtakes a copy that is being uploaded, or lies in the socket of a node that has just resumed. |
| Put doubts in the log, or give them to the leader. | There is no leader in an outage, and a 429 is there to keep work from the log. |
| While any node is silent, a fetch replaces only a read that a rejection has named. | It would catch many copies at dead nodes. But an agent that refreshes its reads would lose every first attempt for as long as one node of 120 is down, and a copy that is sent after the rejection still passes. |
| **Tell always, and ask after a renewal.** | |

## Results
These ran on three nodes on loopback, on a machine that other work kept at a load of about 60 on 32 cores. Each figure is from one run.

| | before | after |
|---|---|---|
| Stale retries accepted, with the first copy's upload stalled or broken off at another node | 20 of 20 | 0 of 20 |
| The same, with the first copy in the socket of a node that resumes just before the retry | 9 of 10 | 0 of 10 |
| Stale commits accepted that were begun just before their fetch's answer came | 57 of 214 | 16 of 212 |
| Needless rejections of an agent that replaces a stale read and commits at once, on random nodes | 0 of 300 | 0 of 300 |
| The median time of those commits | 17.3 ms | 18.0 ms |
| The first such commit after a follower is paused, and the slowest of the next nine | 20 and 25 ms | 172 and 28 ms |
| The slowest of ten after a follower is killed | 32 ms | 25 ms |

`bench/compare --quick` at scale 0.1 ran three times for each build, in turn. About a fifth of its attempts are rejected, so many commits ask.
The servers' CPU for each accept was 3,120, 2,168 and 1,836 µs before, and 2,494, 2,675 and 1,973 µs after. The machine's noise is larger than the difference, which was 7% in the quietest pair.

The independent check's totals hardly move, since nearly all that it provokes is of the kind that remains. We sorted its stale accepts after a failed copy or notice, in two runs of each build, with 20 faults in all:

| the node to which the copy or the notice went | before | after |
|---|---|---|
| refused the connection, so no node saw it | 44 | 43 |
| was killed before it answered | 8 | 7 |
| was still cut off from all others, or paused, when the commit came | 7 | 10 |
| had just come back, or could be reached through a third node | 4 | 0 |

## Widened
A commit that rested on a first fetch asked nobody, and overtook resets and notices that lay in another node's sockets.

- **More commits ask:** any within 4 s of its session's last fetch or accept, and any whose session has a read that MCP can cancel. Later than that a small answer's reset is in the log, and an earlier copy has been decided or told of.
- **Every node testifies, the commit's own too.** It waits for its written answers to be back with the poller, polls, and waits until all that has been read. It used to pass over the last 20 ms. The input goes with the next beat, so no batch is split.
- **It hands over what it has not logged:** the notices that it is serving, and the bodies of its take-backs. The commit's node logs them. Waiting for the witness to do that would lock an agent out while the witness is cut off from the leader.
- **It says when it wrote the session's answers,** from a ring of its last 32,768. An answer can be written after the call, so a commit asks again, for up to 70 ms, until each recent fetch that it rests on has been named.
- **A missing node makes a forgiven read count.** That is a stale read which a fetch replaced with no rejection since the last accept. The session stores one, and the position of its last rejection. A commit with a key or a cancellable read is rejected for it, and passes after any new fetch.
  A node that has a connection gets 500 ms first, so that a slow moment rejects nobody. This is the option that lost above, and its price stands: an agent that refreshes a stale read loses its first attempt for as long as a node of the map is away.

Three nodes on loopback, at a load of about 150 on 32 cores, one run of each build, side by side. The commit goes to another node with no pause. The wait for a node was then 100 ms.

| blind writes accepted after a first fetch | before | after |
|---|---|---|
| whose socket was closed unread | 48 of 100 | 0 of 100 |
| whose socket was shut down and closed | 32 of 100 | 0 of 100 |
| whose cancellation had just been sent | 29 of 100 | 0 of 100 |
| *An honest agent's rejections* | 0 of 100 | 0 of 100 |
| *The median time of its commits* | 2.2 ms | 2.8 ms |

The independent check of records counted 53 stale accepts after a failed copy or notice before, and 12 after, in one run of each under 11 faults. The cost in CPU at the peak, and in large clusters, has not been measured.

The independent test of the fixes to retries and lost answers, by a model, measured the cost with 150 agents. Each figure is from one run.

| commits' p99 | before (27f78995) | after |
|---|---|---|
| with no fault | 20 ms | 25 ms |
| with a follower killed | 15 ms | 19 ms |
| with a follower paused | 18 ms | 55 ms |
| with a follower that stutters for 300 ms | 160 ms | 284 ms, which is over the promised 250 ms |

With a node down, `peak-working-set` had 14 to 16% needless rejections, and 8% fewer accepts.

These commits first waited 150 ms for a lost node, and then 100 ms. Both failed `TestLosingAFollowerPausesNobody`, which allows 150 ms in all. They now wait 50 ms, and not at all for a node whose last answer took longer.
Sessions with no reads asked too at first, and blind writers of one shard were slower to work off their backlog after an outage.
Widening the span, in place of storing the forgiven read, was not built: replaced reads are kept for a second, so an agent that thinks would get an `unread_target` that names the wrong shards.

## Tracing a fetch
A commit did without a node after 50 ms, even the one that had served its fetch and alone knew of the drop. Waiting longer for every node would break the promised times.
So if a node is slow, the commit asks all of them again for the fetches that it rests on, by position. It goes on once each has been named, which for the agents of sound nodes takes one more round trip. Otherwise it waits up to 500 ms.
Rejecting in place of waiting was weighed, and [not built](bugs/kb9-lost-answer.md).

A forgiven read now waits 150 ms for a slow node in place of 500, and then counts. That keeps the promised time, and costs rejections.

Three nodes on loopback, at a load of about 115 on 32 cores, one run of each build:

| | before (884f4ed1) | after |
|---|---|---|
| Blind writes accepted after a drop at a node that then stalls for 100 ms | 6 of 10 | 0 of 10 |
| The same, for 300 ms | 10 of 10 | 0 of 10 |
| The same with no stall, and a long poll pipelined behind the fetch | 10 of 10 | 0 of 10 |
| Agents that refresh a stale read before every commit: p99 with no fault, and rejections | 83 ms, 0 of 796 | 70 ms, 0 of 842 |
| The same beside a follower that stalls for 300 ms in every 600 | 376 ms, 0 of 430 | 206 ms, 56 of 626 |

The independent check of records had one such rejection with no fault, in 156,739 requests on that machine.

**The needless rejections with a node down have no safe fix that we found.** An agent refreshes a stale read and commits with a key; or it sent that commit to the missing node before the fetch. These are alike, and the second must be rejected.

| idea | why not |
|---|---|
| Spare reads that were made after the node went silent. | A node that is cut off or paused still takes requests. |
| Spare them if its host refuses connections. | A firewall between the nodes does that too, while agents still reach it. |
| Spare commits without a key. | They are spared already, unless MCP can cancel the fetch. |

Removing the node from the cluster ends them.

## What remains
In each pair, every node that can be reached sees the same bytes at the same times. The first history must be accepted, or no agent would get through while a node is away.

| must be accepted | looks the same |
|---|---|
| A node is dead, paused or cut off. An agent is rejected, fetches, plans again and commits. | Before the fetch it also sent the old plan to the node that is away, and now retries it. Or it cancelled the fetch there. |
| An agent has a request under way whose key has not come. It fetches, plans again and commits. | That request is the first copy of the commit. |

One more pair is alike, but could be rejected: with a node away, an agent writes a shard twice under rule 5, or its second write is a retry from before the first. Rejecting it would suspend rule 5 for as long as a node is away. That has not been attempted.

A node that takes over 150 ms to answer counts as away, or over 50 ms for a commit with no renewal and no doubt. So does one that is back and has yet to answer the empty call, which can take 600 ms after its connection is made again.
A node that is slow, but answers within 150 ms, [limits each hot shard](bugs/slow-node-throttles-hot-shard.md) to about one commit for each of its round trips.
A refused notice [can stop a second call](bugs/spent-notice-comes-back.md) with the same ID.
The bugs' files list smaller cases that are not alike, and that are still open.

## Wrong turns
- A copy that was known only by report was first taken to be of any age. The simulation then rejected new sessions' creates in 4 of 36 seeds, since such a session might have been forgotten meanwhile. A report now has the copy's age.
- The asker first dated a copy by its age alone, and a slow answer made it up to 20 ms too young. The witness now gives the position, if it has heard from the leader since. Its position alone will not do, for an idle node's is old.
