# The canvass

Chosen: **a commit that needs every node's word from after its own arrival has the leader ask for it, in one round that all nodes' commits share.**
The code is `internal/gateway/rollcall/canvass.go`.

## The problem
[Marks](marks.md) took the roll call off the usual commit. Three sorts still asked every node, at a cost that grows with the square of their number:
any commit while a node does not answer, one that MCP can cancel, and one within 70 ms of its session's last change. A large cluster nearly always has a dead node.
On twelve nodes, killing one took the messages for each attempt from 7.6 to 19.9.

## Why a dead node concerns the others
Nobody can tell a dead node from one that is cut off and still takes requests. It may come back for one peer only, and tell that peer of a first copy a millisecond before the retry comes elsewhere.
A call to all finds that. [Asking only the absent node did not](bugs/retry-outruns-a-partial-return.md).

So any form that keeps every verdict needs a message from each live node that left it after the commit came. Until that message, a node that has just heard the news looks the same as one that has not.

| option | verdict |
|---|---|
| Log the absence, and have nobody hear that node until its return is logged. Or have each node ignore a peer that its mark calls absent. | Not built. Both make the skipped question come back empty, but only by throwing the news away. The stale retry then passes, where it is rejected now. The simulation's audit would not have seen that. |
| Ask a fixed few, to whom a returning node, or any that hears it, must speak first. | Not built. The model finds the wrong accept in three steps: the question overtakes the news that is being passed on. A wait makes that rarer, and a second fault brings it back. |
| Have each node that hears the absent one tell all that its mark is withdrawn. | Not built. It is the same race, and N² messages at each return. |
| Wait for marks from after the commit's arrival. | Not built. It is exact and sends nothing more, but takes 25 to 75 ms. |
| Have one node pass each question on to all. | Not built. Every node would still get every commit's tags: about 85 bytes, 120 times over. |
| **Have the leader ask all for their flags, and tell each asker which of its own are among them.** | It is the fourth option on demand. A round takes 4N messages, where each node's calls to all take 2N². |

The leader is the hub because a commit needs it anyway. A stall of any other hub would be a new way to wait.

## What a node declares
Its answer has the form of a mark, but is never kept as one. A mark is held back by half a head, and so stays true. A declaration is as good as an answer to a question at that moment, and no better.

| the commit needs | so each node |
|---|---|
| news from a node that is away | flags the copies that it has heard of. It need not read its sockets, since its mark stands for its own copies. |
| notices | reads its sockets, and also flags the posts that it has not read in full, the notices in hand, and those that it has heard of. |
| the word on its session's last 70 ms | also flags its own copies from before that change, and the sessions to which it has just written an answer that replaces a stale read. |

A commit with a flag asks all nodes, as before. The leader waits 20 ms for stragglers once most nodes have answered, and not at all for one that was late the last time. The commit asks those itself.

A long session behind a balancer has fetched at most nodes, and a commit asks each of those for take-backs. If that is over two, a canvass stands for all but the nodes of the fetches that the commit rests on.

## Results
Nodes and agents shared eight cores of their own, beside a machine whose load was about 100. There were 2,000 attempts a second for 6 s, and two runs of each build in turn. The other build differs only in never canvassing.

| | call to all | canvass |
|---|---|---|
| Twelve nodes, one killed: the messages of both sorts for each attempt | 14.2, 14.9 | 4.4, 4.4 |
| All messages there | 24.6, 25.4 | 14.6, 15.0 |
| The median commit less the median read, ms | 8.6, 10.4 | 8.9, 8.6 |
| CPU for each attempt, µs | 1,776, 2,424 | 2,192, 2,060 |
| Twelve nodes by MCP: the messages of both sorts | 15.2, 14.6 | 8.6, 8.2 |
| The median commit less the median read | 10.4, 12.0 | 11.3, 13.1 |
| Six nodes by MCP: the messages of both sorts | 7.7, 7.3 | 5.4, 5.4 |
| The median commit less the median read | 8.3, 8.7 | 10.2, 10.7 |

So it saves messages, and no time. The CPU's noise is larger than any gain at this size. At six nodes it was 2 ms slower, so canvasses begin at eight. A sixth of the commits by MCP still asked all; we did not find out why.
With a dead node and a stuttering one, the commits' p99 is still the stutter: 126 ms against 128, in one run each. Every commit then needs the stutterer's word.

With no fault, the messages for each attempt at 48 nodes were 0.91 times those at six under a load that is spread, and 1.44 times with two busy gateways, in one run. That is mostly the gain of other work on the feed.
Of the 18.6 in the second case, marks were 1.6 and the nodes' declarations 2.0. Marks still cost the same at any load. To send them less often would lengthen the time in which a silent node passes for a witness.

**On three nodes a commit by MCP asks as before.** That was 109 µs of an accept's 1,179 in one profile: 37 to ask, 38 to answer, and most of the rest for the commit's goroutine and barrier. Waiting for marks would take 25 to 65 ms.

## What it must not hide
A commit with [forgiven reads](forgetting.md) is rejected if its own node cannot reach one that it asks. That node's word through the leader would show the rejection to be needless, but nothing that was rejected may be accepted.
So such a commit has a canvass only while a node is away, and else asks as before.

We missed a second way. A node learns whom it cannot reach from its calls to all, and with canvasses it made none. `TestMarkDoesNotHideThatItsNodeIsNoWitness` then accepted a commit. So a node now asks all at least once in 2 s.

## A 304 or a diff
Only a take-back or a notice bears on these. So they ask the nodes that served the session's fetches of that shard, and have a canvass only if MCP can cancel a read.
The question must come before the view, which names those nodes. So it begins with the guess that they are the request's own node. A client that roams pays a second view.

## The checks
The model has one doubt on its way through a node's socket, hand, table and archive, beside two canvasses. None of its 1,704 states misses what a call to all finds. Six weakened forms do, and so does the question to a fixed few.
The simulation's audit now holds a canvass, and any commit that misses a node, to all that the nodes knew when it asked. Before, it excused news of under 300 ms, which is why it had not found the partial return.

## Wrong turns
- A node started its marks only when it was asked. With canvasses nobody asked it, so its mark stayed late and every commit needed a canvass.
- Each node read its sockets for every canvass at first. For news from an absent node that is not needed, and the median commit fell from 18 to 15 ms without it, in one run each.
- Where no canvass was to be had, a commit beside an absent node went straight to the call to all, and so gave that node no time to answer. A test then failed once in eight runs.
- A canvass at first vouched only up to the session's last change. Any newer view then cost a call to all.
- Both of its messages had one name among the metrics, so a node that had sent both answered `/metrics` with 500. Only real servers showed that, since a sender of both must have lost the lead or won it.
- The audit then found [a bug in the marks](bugs/mark-stands-for-a-listings-node.md).
- The audit's first finding was its own fault, as far as we can tell: it took a copy that was entered after the canvass for one that the canvass had missed.

## What is left
- A commit with forgiven reads asks all nodes if it comes by MCP or follows a fetch at once, unless a node is away. A canvass would be safe, and would only spare it a needless rejection in a partial cut.
- A commit within 70 ms of a fetch at another node asks all.
