# Marks

Chosen: **each node keeps telling the leader how far it has no doubts but those that it flags, and a commit asks only the nodes for which that is not enough.**
The code is `marks.go`, `tally.go` and `shortlist.go` in `internal/gateway/rollcall`, with `gateway/shortlist.go` and `core/arrival/flags.go`.

## The problem
Most commits held a [roll call](roll-call.md) of every node. That doubled the median commit, and was the one cost that grew with the square of the nodes.
Doubts are rare, so nearly every answer was empty. The condition on any cure was that nothing which was rejected may be accepted.

## What a mark can stand for
We went through all that a roll call brings.

| it brings | that matters if | so |
|---|---|---|
| A first copy | it came before the session's last change | A mark past that change, with no flag, stands for the answer. |
| The time of an answer | its fetch is within 70 ms of the commit | Such a commit asks all. |
| A cancellation | the session has a read that MCP can cancel, or the commit is such a call | It can come at any moment, at any node. Such a commit asks all. |
| A take-back, or an unacknowledged answer | the fetch permits a write, is a ground, or is settled | It can come at any moment, but only at [the node that the fetch names](undoing.md). That node is asked, unless it is [the commit's own, and watches none of the session's answers](#asking-nobody). |
| That a node is missing, has restarted, or has unread input | the session has [forgiven reads](forgetting.md) | A mark tells of its node's start, stop and unread input. For a missing node [see below](#forgiven-reads). |

The plan had only the fetches that permit a write. But the take-back of any settled fetch leaves a stale read in its place, and rejects.

## Where the flag lives

| option | verdict |
|---|---|
| Put every doubt in the log, and drop the roll call. | A model of it accepted nine kinds of history that are rejected today. |
| Log a flag on the session, and have an accept clear it after a clean roll call. | This was the plan, and was not built. It needs an event, a field in the session and a claim. Each 429 costs an entry just when the log is full, and a doubt whose session is unknown cannot be flagged. |
| Let the news that nodes already tell each other be the flag. | It expires, and a node that restarts has lost most of it. |
| **Send all of a node's flags with each mark.** | Nothing is stored, acknowledged or cleared. A flag ends when its doubt does, and a lost message costs one question. |

The price is a bound, since a refused copy whose retry goes to another node stays in its first node's table until it is pushed out. In the first form a node with over 2,048 flags was always asked, so one overload brought back the call to all for good.

| for flags that do not fit | verdict |
|---|---|
| Let old copies expire. | A retry may come at any time, and is rejected today. |
| Say only "I have unflagged copies from before this position". | Any commit with a key may be their retry, so none could skip. |
| Each node fetches every other's flags. | All nodes hear of each refusal, so that sends the same flags N² times. |
| **An archive, named by its hash, which the leader merges.** | It is sent once in each direction, and then only named. A merge waits in proportion to its size, and meanwhile the node is asked. |

With 10,000 refused copies at each of three nodes, commits ask nobody five seconds later. We have not measured the return after a real overload.

Marks have a call of their own, and do not ride with the node's round as planned. That leaves the submissions and the relays alone, and costs each node 40 calls a second, or 20 in a cluster of 50. An idle cluster sends none.
A commit by MCP still asks all. A notice can come at any moment, so it would have to wait for marks from after its own arrival. That takes 25 to 65 ms, and a call takes a few.

## Unparsed input
A request is dated by its first byte, and may be parsed much later. So a mark must not pass any input that is yet to be parsed. The first form held the mark in each place where such input can lie: half a head, a post's body, a pipeline.
It missed one, and [a tester found it](#what-a-tester-found). Now there is one rule, at the socket. A connection is open from the last poll before any event until all that it has is filed, and a mark is no later than the earliest open one.
A listener that cannot tell, as on other systems than Linux, gives no marks.

## Asking nobody
In the first form the median commit was still 6.4 ms slower than a read. A quarter of the commits asked all, and nearly all others asked their own node, which had served their fetches.
That question needs a goroutine and a barrier, and waits for the node's next poll and tick. We did not time those parts singly, but removed the question.

An answer can be taken back only while its connection is watched, and the connection's next request ends the watch. Usually that request is the commit. So the node counts each session's watched answers, and a commit with none needs no poll.
The count was a map at first, which cost 8 to 12 µs an accept. It is now a table with one line of the processor's cache for each session.

## A node that is away
Its mark is late, so every commit asks it. We meant to ask only it, but [a commit now asks all if it does not answer](bugs/retry-outruns-a-partial-return.md). Three things that a call to all did by the way had to be kept.

| a call to all | now |
|---|---|
| lasted some milliseconds, and so heard an absent node that had just come back | A call to such a node alone waits up to 10 ms, or until it fails. |
| brought what others had heard from that node | Their marks flag it. News that reaches only a third node now counts up to a mark later, so a node whose own marks are lost tells of a waiting copy after 50 ms, and not 250. That [was not enough](#a-second-tester), so a commit now asks all. |
| showed that it is missing | See [forgiven reads](#forgiven-reads). |

Agents that refresh their own reads lose a fifth of their accepts while a node is dead: 87 a second against 111. No safe cure is known, so the status gives the count and names the command.

## The model
`model_test.go` searches every order of events around one first copy. That may lie unparsed, be listed, archived, decided or lost. Its node may stop, end and start again. Messages are lost and repeated, and the leader changes.
No mark grows old in it, and the asker never learns of a loss. In no state does a tally let a retry pass whose copy came before its fetch. Each of ten weakened forms has such a state.
A second model has the count of watched answers, and three weakened forms. Copies that a node has only heard of are left to the simulation.

## Forgiven reads
A commit with forgiven reads is rejected if any node is missing. A quarter of the peak's commits have such reads, so unless they skip too, the messages still grow with the nodes.

**No form both asks nobody and keeps every verdict.** A node that falls silent an instant before a commit has sent the same messages as one that lives. A commit that waits for no later message must treat the two alike.
It could wait for marks from after its own arrival, but that is slower than asking, and waits for every stutter.

What can be kept is that no stale plan passes. Its first copy was sent before the fetch that replaced the read. A mark that has passed that fetch shows that its node was there, and had filed all that it was sent.
So such a commit skips a node whose mark has passed the fetch, is fresh, and tells of no start or stop, unless its connection has broken or it has failed to answer this node. Two rejections then become accepts, both of a plan with no earlier copy:

1. The node falls silent, or is sent a request, after its mark has passed the fetch and within 0.25 s of the commit. A kill shows sooner, by the broken connection.
2. The node is cut off from the commit's node alone, and its marks still reach the leader.

At first we took the stricter form, in which these commits ask all. One test tells the forms apart: it kills a node and commits in the same simulated instant. Its place is taken by six cases, from a cut before the fetch to a mark that has grown old.
The stricter form is in the commit "Take the marks out until they accept nothing new", as the code that it removes.

Both first forms ran beside the build before them, three times in turn. Six nodes and the agents shared six cores of their own, at 1,500 attempts a second of the peak's workload, for 8 s.

| | before | forgiven reads ask all | **marks speak for them too** |
|---|---|---|---|
| calls that ask all nodes | all | 23 to 25% | under 0.4% |
| the roll call's messages for each attempt | 4.11 to 4.19 | 1.20 to 1.37 | 0.01 at most |
| the marks' | | 0.12 | 0.12 to 0.13 |
| all messages | 16.9 to 17.2 | 11.3 to 12.9 | 8.8 to 11.9 |
| CPU for each attempt, µs | 2,022 to 2,071 | 1,646 to 1,854 | 1,644 to 1,710 |
| median commit, ms | 14.0 to 14.8 | 10.6 to 11.5 | 7.4 to 11.7 |
| less the median read | 7.9 to 8.2 | 6.4 to 6.6 | 4.0 to 6.2 |
| commit p99, ms | 30 to 38 | 20 to 22 | 18 to 26 |

## The result
Nodes and agents shared eight cores of their own. Each figure is one run. The last column also has other work on speed.

| | before | with marks | later |
|---|---|---|---|
| Six nodes at 1,500 attempts a second: the median commit less the median read, ms | 4.0, 4.3 | 2.0 | 0.4 |
| The roll call's messages for each attempt there, and the marks' | 8.9 | under 0.26, and 0.26 | the same |
| All messages for each attempt at 300 a second, 6 and 48 nodes | 133 and 197, or 1.48 times | 104 and 115, or 1.10 | 100 and 109, or 1.09 |
| The roll call's and the marks' among those | 10 and 94 | 1.3 and 12.1 | 1.3 and 6.4 |
| The same ratio with two busy gateways | 1.96 | 2.68 | 2.05 |
| Commit p99 of 24 nodes, ms: no fault, and one node paused for 100 ms of every 300 | | 11 and 13 | 8 and 8 |
| The same for agents that think for 10 ms | | 36 and 116 | 38 and 114 |

Marks cost the same at any load, so at a light one they still grow with the nodes. With two busy gateways the small cluster gained more than the large one, where the feed and heartbeats now make most of the messages.
An agent that commits within 70 ms of a fetch asks all nodes, and so still meets every stutter.

## What a tester found
A model that had not written it had a quarter of an hour with the first form, on three real nodes. The table counts the stale retries that were accepted.

| history | before | with marks | with two quick cures |
|---|---|---|---|
| Half a commit's head is pipelined behind a waiting request that has no session. The session writes or fetches elsewhere, the head is completed, and the retry reaches another node 4 ms later. | 0 of 16 | 16 of 16 | 0 of 16 |
| A first copy lies at a paused node. The retry comes elsewhere 30 ms after that node resumes. | 16 of 80 | 39 of 80 | 7 of 40 |

The marks were taken out for that. Nothing held the mark in the first history. The second is [kb7](bugs/kb7-retry-after-503.md) made wider: an absent node is not waited for, so a call to it alone ended at once.
The same scripts now give 0 of 8 and 4 of 40, and both histories are Go tests.

## A second tester
Another model ran the present form beside the build before marks, on three real nodes of a very busy machine. Links were cut by a packet filter.
The table counts accepted stale retries. Half of them would overwrite their session's later write, and half were blind.

| history | before | with marks | with the cure |
|---|---|---|---|
| The first copy's node is cut off from the retry's node alone. Its head is completed and its upload breaks, 4 or 20 ms before the retry. | 0 of 48 | 41 of 48 | 0 of 48 |
| The same, but the head was whole from the start. | 0 of 16 | 12 of 16 | 0 of 16 |
| As in the first row, 100 ms before the retry. | 0 of 16 | 0 of 16 | |
| It is cut off from the leader alone, and the retry goes to the third node. | 0 of 16 | 0 of 16 | 0 of 16 |
| It is paused, and resumes 4 or 30 ms before the retry. | 11 of 72 | 1 of 72 | |
| It is paused and cut off from the leader, which gets the retry 30 ms after it resumes. | 0 of 18 | 12 of 18 | 6 of 18 |
| It is killed or paused at the instant of the retry, and the upload had broken. | 0 of 36 | 0 of 36 | |
| It is killed then, with half a body or half a head. | 23 of 36 | 23 of 36 | |

So the race that we had admitted [did pass stale plans](bugs/cut-off-node-tells-only-a-third.md), and [a second cure was needed](bugs/retry-outruns-a-partial-return.md). The cure costs a call to all for each commit while any node does not answer.
The metric still counts such a commit under `some`. No retry that rested on a forgiven read and had a first copy passed in any of these histories.

**The test that kills a node at the commit's instant.** The case that replaced it waits two hops, and so is weaker. [It has since come back](looser-tests.md). On real nodes that commit was accepted 9 times of 9, and none before.
But it has no first copy, so the node hides nothing. With a copy there, whole or not, it was rejected 36 times of 36. None of the six cases has a copy; `TestMarkDoesNotHideTheCopyOfAnotherCommit` has both the copy and the instant.

**Under TLS** the two builds gave the same verdict in each of 37 histories, on a connection that had earned the right to stay open. A fetch was left unread, read in part, reset, closed or pipelined.
The commit followed on that connection, on another, or at another node. Both builds take a later request on the connection for proof, even if a small answer lies unread.

**A test that failed by chance.** `TestMarksLeaveOnlyTheNodeOfTheFetchAndLateNodesToAsk` failed 6 times of 60 with the first form, by asking all. It now passed 500 runs under load, and 500 more with the cure.

## The gate
With `-audit-skips` the simulation also asks the nodes that a commit has left out, and fails if they know of anything that it would act on.
The first gate was silent on 210 seeds, and yet missed both of the tester's holes and three of its own five plants. Its agents seldom thought for long between a doubt and their commit, so marks had no chance to go wrong.
The agents in `world/outrun.go` do just that. With them it finds ten plants, each by the seed given when it was tried.

| planted bug | seed |
|---|---|
| A mark has no flags. An archive has none. A late mark passes. The node of a fetch is not asked. Nor is the commit's own, while it watches an answer. | 1 |
| A mark passes unparsed input. It stands for notices. It leaves out the copies that its node has heard of. | 2 |
| A new view keeps the old shortlist. | 4 |
| A mark hides the copy of another commit. | 6 |

Four more are about time, or a node that does not answer, which the audit cannot tell from the two differences above. Scripted tests find those.
The agents' restarts also found [a bug in snapshots](bugs/ninety-starts-spoil-a-snapshot.md).

## Wrong turns
- A node that was asked started its marks, also for an asker that had no use for them. The question now says whether they are wanted.
- Half a head was meant to hold the mark back, and did not: the test for "no head yet" was never true. 110 audited seeds did not show that, and a test on real sockets did.
- A node that serves no agents knows only the present position, and not that of 15 ms ago. Its mark never moved, and three commits in four asked it. The tally now brings a position.
- A commit that had waited 15 ms found its own key in the tally, and asked all nodes. A node now ignores the flags that only it has.
- A commit that found a copy at an absent node went on to ask all, and that call lost the copy again. A test failed one time in ten. We first blamed the window in dating, and a pause for that made it worse.

## What is left
- An agent that fetched at one node and committed at another asked the first, however old the fetch, until [final fetches](final-fetches.md).
- A session with a request that waits, such as a long poll, asks all nodes for a commit with forgiven reads.
- A commit by MCP, a 304, a diff and any commit beside a dead node asked all nodes, until [the canvass](canvass.md).
