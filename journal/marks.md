# Marks

Chosen: **each node keeps telling the leader how far it has no doubts but those that it flags, and a commit asks only the nodes for which that is not enough.**
The code is `internal/gateway/rollcall/marks.go`, `gateway/shortlist.go` and `core/arrival/flags.go`.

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
| A take-back, or an unacknowledged answer | the fetch permits a write, is a ground, or is settled | It can come at any moment, but only at [the node that the fetch names](undoing.md). That node is asked. |
| That a node is missing, has restarted, or has unread input | the session has [forgiven reads](forgetting.md) | Such a commit asks all; see below. |

The plan had only the fetches that permit a write. But the take-back of any settled fetch leaves a stale read in its place, and rejects.

## Where the flag lives

| option | verdict |
|---|---|
| Put every doubt in the log, and drop the roll call. | A model of it accepted nine kinds of history that are rejected today. |
| Log a flag on the session, and have an accept clear it after a clean roll call. | This was the plan, and was not built. It needs an event, a field in the session and a claim. Each 429 costs an entry just when the log is full, and a doubt whose session is unknown cannot be flagged. |
| Let the news that nodes already tell each other be the flag. | It expires, and a node that restarts has lost most of it. |
| **Send all of a node's flags with each mark.** | Nothing is stored, acknowledged or cleared. A flag ends when its doubt does, and a lost message costs one question. |

The price is a bound. A tally has 2,048 flags, and a node whose flags do not fit is asked as before. A refused copy whose retry goes to another node stays in its first node's table until it is pushed out.
So after a heavy overload commits may ask all nodes until those restart. `readgate_roll_calls_total` shows that. We have not measured how often it happens.

Marks have a call of their own, and do not ride with the node's round as planned. That leaves the submissions and the relays alone, and costs each node 40 calls a second. An idle cluster sends none.

## The model
It has one first copy, which may lie in a socket or behind a request that is being served, and may get a final answer. Marks are lost, repeated and reordered, the leader drops them, and the copy's node crashes and restarts.
A retry must never pass undoubted while a copy from before its fetch is undecided. In 2,149,191 states none did. Each of these twelve weakened forms had a wrong pass:

| about | forms |
|---|---|
| making a mark | The position is noted after the poll. There is no poll. Hidden input holds nothing back. It is looked for only after the poll. |
| restarts | A restart leaves no gap. A process sends a mark before it has joined. |
| flags | A flag is sent once. It travels apart from the position. The leader keeps the highest position with the latest flags. Another commit clears the flag. |
| late nodes | A late node is not asked. One that does not answer counts as clean. |

The model has the looser form below, in which a mark tells of its node's start. The product asks all nodes wherever that would matter. Copies that a node has only heard of, the bound and take-backs were reasoned, and not modelled.

## Forgiven reads
In the first form a mark spoke for these sessions too. That is the commit "Try: let marks speak for sessions with forgiven reads". One test then changed its verdict: it kills a node and commits in the same instant.
The node's last mark was true, so the accept was right. But a call to all finds the node missing, and rejects. To distrust a mark once its node's connection breaks did not help, since the commit comes first.

Both forms ran beside the build before them, three times in turn. Six nodes and the agents shared six cores of their own, at 1,500 attempts a second of the peak's workload, for 8 s.

| | before | **forgiven reads ask all** | marks speak for them too |
|---|---|---|---|
| calls that ask all nodes | all | 23 to 25% | under 0.4% |
| the roll call's messages for each attempt | 4.11 to 4.19 | 1.20 to 1.37 | 0.01 at most |
| the marks' | | 0.12 | 0.12 to 0.13 |
| all messages | 16.9 to 17.2 | 11.3 to 12.9 | 8.8 to 11.9 |
| CPU for each attempt, µs | 2,022 to 2,071 | 1,646 to 1,854 | 1,644 to 1,710 |
| median commit, ms | 14.0 to 14.8 | 10.6 to 11.5 | 7.4 to 11.7 |
| less the median read | 7.9 to 8.2 | 6.4 to 6.6 | 4.0 to 6.2 |
| commit p99, ms | 30 to 38 | 20 to 22 | 18 to 26 |

With 24 nodes on the same cores, at 1,000 a second and in one run each, the roll call's messages fell from 21.1 to 7.2, and the median commit from 54 to 17 ms. Marks lagged by 46 to 57 ms.

We kept the stricter form, since the condition was that no verdict changes. The looser one is the only one whose messages stop growing with the nodes. It accepts more only where a node is lost, or gets a request, after its mark.

## The gate
With `-audit-skips` the simulation also asks all nodes after each call that left some out, and fails if they know of anything that the commit would act on.
It was silent on 110 seeds with 12,054 such calls, and after the last fix on 100 others with 10,812.

| planted bug | result |
|---|---|
| A mark has no flags. | The audit found a first copy, in the twelfth seed. |
| The node of a fetch is not asked. | The audit found a take-back, in the twelfth seed. |
| A late mark passes. | Not found yet, in a search that was cut short. |
| A mark stands for a witness of forgiven reads. | 24 seeds missed it. It has a scripted test, which fails. |
| A mark stands for cancellations. | 24 seeds missed it, and it has no test yet. |

## Wrong turns
- A node that was asked started its marks, also for an asker that had no use for them. The question now says whether they are wanted.
- Half a head was meant to hold the mark back, and did not: the test for "no head yet" was never true. 110 audited seeds did not show that, and a test on real sockets did.

## What is left
- The median commit is still over 6 ms slower than a read, and the aim was 3. Nearly every commit still asks its own node, which served its fetches. We think that this waits for the node's next tick, but have not measured it. A node that knew that a session has no answer in watch could spare that.
- A commit by MCP, a 304 and a diff still ask all nodes.
- The effect beside a stuttering node, and at 48 nodes, has not been measured.
