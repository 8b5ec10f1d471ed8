# Undoing a fetch

Chosen: **a fetch names the node that serves it, and only proof of its delivery ends a stale read for good.**
The code is `servers.go`, `takeback.go`, `reserve.go` and `grounds.go` in `internal/core/session`, and `internal/gateway/rollcall/trace.go`.

## The problem
A client can drop an answer or cancel a call after the fetch has already helped. Five listed wrong accepts came from that, and each earlier fix had covered one way in which a record turns into another: a write, a diff, a merge, an echo.
They had two causes. A commit did not know which node to ask. And the stale read was erased, so that the news of the drop found nothing to bring back.

## A fetch names its node
A commit used to find its fetch's node by asking all nodes, each of which remembers its last 32,768 answers. If one had forgotten, the commit guessed that it was that one.

| option | verdict |
|---|---|
| Wait 500 ms for every slow node. | It breaks the promised 250 ms for the agents of sound nodes. |
| Put the node in the request ID. | It needs no new format, but a settled record drops its ID. |
| Keep a set of nodes for each session. | It is smaller, but an agent that roams would wait for a node on which its commit does not rest. |
| **Keep the node in each record and ground.** | Two bytes in the event, one on disk, and none in memory, where the record had padding. |

Beside a slow node, a commit whose own nodes have answered now needs no second call. The times of answers are kept, since they date commits.

## Only proof ends a stale read
An MCP read already kept what it replaced. A GET did not, since one that replaces a stale read has proof, and is never taken back. That was untrue in three places:

- Behind an HTTP proxy there is no proof.
- A GET could end a stale read that lay in a record's grounds. It seemed to replace only its own version, so no proof was asked for.
- The proof of a 304 or a diff is none of its base.

The second now needs proof. The other two are *unproved*: such a fetch is treated as a call, whose ID is made from its position, and its take-back is the notice. So one mechanism serves drops and cancellations.

| option | verdict |
|---|---|
| Judge each commit afresh by up to four witnesses, and erase nothing. | This redesign would have deleted about 3,200 lines. A review against a model found nine kinds of history that it accepts and we reject, seven of them stale plans. |
| Every GET keeps what it replaces. | A take-back could then restore the exact version, in place of version 0. But that accepts commits which are rejected today, and each recovery of the main job would store a copy and a ground. |
| A take-back always leaves a read of version 0, whether or not it finds its fetch. | It needs no state, but cannot reach a session to which the reads were handed. |
| **Only an unproved fetch keeps what it replaces.** | Without a proxy, the main job stores nothing more. |

The nodes in the records also exposed [an old fault in how large sessions are stored](bugs/marks-follow-pages.md).

### The random test
`TestWhatRestsOnAnUndoneFetchReplacesAndPermitsNothing` plays GETs, MCP reads, 304s, diffs, appends and overwrites, and undoes any fetch that allows it, however late. It compares the session with a replay in which those fetches never happened.
It found two mistakes in the first form of the fix, after 723 and 24 runs, and then passed 100,000.

- I had spared a second unproved GET from keeping what the first kept, so that the chain would end. Two drops and an overwrite then lost the stale read. The exception is gone, and the chain is bounded like that of MCP reads.
- The third place above was not known.

## After a hand-off
A notice goes to the giver's session, which may be in another partition than the receiver's.

| option | verdict |
|---|---|
| Copy the older read, and let it count. | An MCP read can be cancelled for as long as it counts. So each child would be rejected once for every shard that its parent had ever read again. |
| The giver remembers its receivers, and its notices are passed on. | A notice reaches the log by three paths, and each would have to forward it. A node that dies between the two events loses it. |
| A hand-off holds a roll call. | It misses a notice that is sent afterwards. |
| **Copy the older read in reserve, and have the receiver's commit ask the giver.** | Nothing is sent, so nothing can be lost. |

A reserve is an ordinary record with a mark. So it is decided, replaced, kept, merged and handed on by the code that does that for any read, and whatever loses the mark rejects. The code is `reserve.go` in the session, and `reserves.go` in the gateway.
At first each reserve had its own record. An independent test then joined five honest children to one parent, which was rejected: past eight records of a shard they were merged, and lost their marks. One record now has up to 64 reserves, and takes none of the room of the others.
With a node away, a reserve counts if its read would count for the giver, as a forgiven one. To count them all would cost every child a plan for as long as one node is down.

The random test found one more hole here, after 797 runs. A take-back left a notice only if it found its fetch, and a later GET could have ended that. Every take-back now leaves one.

## A notice whose session is unknown
A node that cannot check a token files the notice under a hash of that token and the session's name. A commit looked only under its own.

| option | verdict |
|---|---|
| A roll call waits until each node has identified all that it keeps. | Any stranger could slow every commit. |
| File the notice under its call's ID alone. | A client that ignores `Mcp-Session-Id` counts from 1, so a stranger could cancel its reads. |
| Send the notice's credentials to the commit's node. | Tokens would travel between nodes. |
| **The session keeps the senders of its calls, and a commit looks under those.** | A client sends a notice as it sent the call. It costs up to 20 bytes in each MCP read's event. |

A node that lacks the cluster's naming cannot even make that hash. While it keeps such a notice, it shows it to the commits of every session with that token. That is [the fault of an earlier bug](bugs/notice-cancels-other-sessions.md), but for seconds in place of ten minutes, and it only rejects clients that ignore `Mcp-Session-Id`.

A notice whose session is known was told to all nodes, but only a commit logged it, and they dropped it after ten minutes. Each now looks for it in the log within a minute, and logs it if it is missing. To keep it for ever was simpler, but every later commit would take the table's lock.

## An answer that the network is losing
A node gives an answer up after half a second. Until then a first fetch permitted a write. Now the node tells a roll call of an answer that is unacknowledged. The commit waits up to 250 ms, and is then judged as if that answer had been written after it arrived. Nothing is logged, so a slow download costs its session no take-back.

The question is which answers to tell of, since Linux delays an acknowledgement by 40 ms. Both forms were built. They ran on three nodes on loopback and six cores of their own, three times in turn, with 60 commits for each figure. The agent fetches two shards and writes one.

| | version 8 | tell of every answer | tell after 50 ms and a round trip |
|---|---|---|---|
| median commit at once, on the same connection | 2.1 to 3.1 ms | 1.7 to 2.7 ms | 2.8 to 3.5 ms |
| at once, at another node | 2.4 to 3.0 ms | 49.6 to 54.7 ms | 3.2 to 4.6 ms |
| after 60 ms, at another node | 3.7 to 5.6 ms | 3.2 to 5.4 ms | 3.7 to 4.0 ms |
| blind writes accepted 20 ms after a lost answer (one run) | 10 of 10 | 0 of 10 | 10 of 10 |
| the same after 70, 200 and 400 ms | 30 of 30 | 0 of 30 | 0 of 30 |

No honest commit was rejected. Release 9 had the last column. The other form is the commit "Have a commit wait for the acknowledgement of its fetch". It would hold a hot shard's roaming writers to about 20 commits a second. All that it adds is to stop a client that gives up within 50 ms, and that client could still leave the answer unread in an open socket.

### From the first moment
That choice kept a wrong accept for the sake of speed, so release 10 tells of every answer. The code is `flights.go` in `internal/gateway/rollcall`.

| option | verdict |
|---|---|
| Look at every connection as soon as its answer is written, as that commit did. | It is a system call for each fetch. And since [marks](register.md), each session with a delayed acknowledgement would have a flag at the leader. |
| Keep each connection in the ring of answers. | It needs no lock of its own, but would keep 32,768 closed connections in memory. |
| **List each answer under its session, and look at its connection only when a roll call asks.** | Two locks for each fetch, and no new message. |

A commit always asks the node of a fetch that permits it, until that fetch is [final](final-fetches.md), which needs the acknowledgement. So flags are still raised only after 50 ms.
An answer is listed with the count of bytes at which it ends. Otherwise a client that pipelines without a pause would never seem to have any.

A conditional GET used to send the content if it found an unacknowledged answer. It now waits too, or a quick client with a pool would lose its 304s.

Three nodes ran on loopback, on a busy machine, three times in turn. Each median is of 60 commits. Linux delayed about half of the acknowledgements.

| | after 50 ms and a round trip | **from the first moment** |
|---|---|---|
| median commit at once, on the same connection | 2.7 to 4.5 ms | 2.9 to 4.8 ms |
| at once, on another connection | 3.0 to 3.8 ms | 15.5 to 28.4 ms |
| at once, at another node | 3.2 to 4.2 ms | 24.6 to 31.2 ms |
| after 60 ms, at another node | 4.6 to 5.7 ms | 4.4 to 7.1 ms |
| blind writes accepted 25 ms after a lost answer | 30 of 30 | 0 of 30 |
| honest commits rejected | 0 of 720 | 0 of 720 |

An agent is rejected needlessly only if its acknowledgement comes over 250 ms after its commit. A proof has the same limit.

### If the fetch's node is away
With its node named, it is six lines to let a fetch permit nothing while that node is silent. That is the commit "Try: a fetch whose node is silent permits nothing". Of 135 tests about fetches and faults, four failed, each because an honest agent was rejected.
An agent that reads at one node and commits at another that cannot reach it would never get through. And the nodes that can be reached see the same whether or not the answer was dropped. So this stays a limit.

It was weighed again for release 10, and not built. Such an agent would get through if its next fetch had to give proof, and its record said so. That needs a new form of record, and every agent of a failed node would still lose a plan.

## What could not be deleted
Replicas of versions 8 and 9 apply the same events, and must reach the same state. So the old rules stay for events that name no node: the search of all answers, its guess, and the stand-in of version 0. The first two can go with version 8.
