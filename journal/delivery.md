# When a fetch helps its session

## The problem

A fetch helps its session in two ways: it replaces older reads, and it permits a write. Up to `42a5c23` it did both once its answer had been
written, and a node took that back if the connection was then reset. Some honest clients reset every connection, so the session kept two guesses
about its client, a `suspicion` on each record and a `habit`, which spared later fetches. That was wrong in both directions.

- **Stale commits were accepted.** An answer that lay unread in an open socket replaced a stale read. So did one that was dropped twice, since the second drop was spared.
- **Honest agents were rejected.** An agent that moves between nodes leaves idle connections behind, and some pools end those with a reset.
  Any reset within 25 s took back a fetch that had long been read.
- **The guesses were in the format on disk**, so a constant such as "four accepts end a habit" was part of how the log is applied.
- **The order of the steps was written three times**: in the HTTP server, in the simulation and in the tests' scripts. The scripts left out the second record.

## Options

A probe plays each history 30 times on three real nodes. The figures are stale commits that were accepted.
The last three columns are from prototypes that a model ran in an audit of `42a5c23`. They were never in this repository.

| history | `42a5c23` | **proof by close** | compare the text with the old version | date a commit by its connection | replace only what a rejection named |
|---|---|---|---|---|---|
| The answer lies unread in an open socket. | 30 | **0** | 15 | 30 | 10 |
| It is dropped twice. | 30 | **0** | 30 | 30 | 30 |
| It is dropped once, or the commit is pipelined behind it, through HAProxy in `mode tcp`. | 0 | **0** | 0 | 0 | 0 |
| It is read and thrown away. | 30 | **30** | 15 | 30 | 10 |
| The network holds the commit back. | 30 | **30** | 15 | 0 | 10 |
| *What it costs honest agents* | *see below* | *a connection for each such fetch* | *18 rejections in 10 updates, for one that undoes a teammate's change* | *9 in 10, with separate connections for GET and PUT* | *attempts for each accept rose from 1.35 to 2.20* |

Proof by close rests on one fact: a kernel that is told to close a socket with bytes unread sends a reset. So the node answers with `Connection: close`,
and lets the fetch help only when the client has closed without one. The last two histories look the same to any server as honest ones.

Two simpler designs were not built. Waiting for TCP's acknowledgement proves nothing, since a kernel acknowledges what its program never reads.
Asking every fetch for proof would open 60,000 connections a second at the peak.

## Agents that reset idle connections

A small answer is read within milliseconds of its arrival, and pools keep idle connections for seconds. So a reset now takes back an unproved fetch only
within 1 s. A download of over 64 KiB keeps the 25 s, since its end can lie in the client's kernel while the client reads slowly.
The price is that a small first fetch which lies unread for over a second, and is then dropped, permits a write. It did already while it lay there.

A client that resets sooner is rejected once. Its session then remembers one bit, that it has had a take-back, and all its fetches ask for proof.
The client closes those connections at once and in good order, so none lies idle. The bit outlasts an accept in scope `commit`. Otherwise such an agent would lose the first attempt of every task.

These are from the workload `resetters`, for 40 s on three nodes, one run each. The first two rows are without its droppers.

| | `42a5c23` | now |
|---|---|---|
| needless rejections, scope `session` | 1,284 of 5,079 attempts | 0 of about 5,050 |
| needless rejections, scope `commit` | 1,250 of 5,069 | 0 of about 5,060 |
| attempts for each accept, scope `session` | 1.80 | 1.33 |
| the checker's findings of stale accepts, with agents that drop answers | 108 | 0 |

A client that resets even after `Connection: close` is now rejected for good after a conflict or a take-back. It sends the same packets as one that drops every answer.
Its rejection names the cause, and that is stored with the outcome, so that a replay says the same.

Ten clients recover from conflicts at the first try, in plain and under TLS (100 of 100): urllib, requests, httpx, aiohttp, curl, Go, and two each of Node and Java.

## Knowing the stake before the answer

The header must be chosen before the answer leaves, so the gateway has to know by then what the fetch would replace. It used to ask a weaker question afterwards.
The sequencer cannot tell, since a session that has left its window looks like a new one.

| where the gateway looks | when | cost |
|---|---|---|
| the sequencer's result | the session's last decision left no read | none |
| its copy of the session, or its replica's filters | mostly | the locks that it took before |
| its replica's session | the session has had a decision | 0.7% of the nodes' CPU at the peak, and it spares the log an event where nothing is replaced |
| another node | it has no replica and no copy yet | one call. If the session has had no decision, the gateway keeps that word for its next reads |

If no replica answers within 50 ms, the fetch asks for proof. So a partition that is down costs connections, and stops no read.
Asking for proof whenever the node cannot tell at once would have closed a connection for nearly every read of a new session in a large cluster.

## The cost

These are µs of the nodes' CPU for each accept, in alternating runs of 10 s with checked histories. The servers had five or six cores of a machine that was otherwise busy.
"Before" and "after" are the two sides of `7e2de1b`.

| | `42a5c23` | before | after |
|---|---|---|---|
| `peak --scale 0.25`, three nodes | 901, 994, 928 | 919, 944, 934 | 1,030, 1,064, 1,004 |
| `peak-tasks --scale 0.15`, nine nodes | not run | 2,323, 2,343, 2,366 | 2,425, 2,410, 2,468 |

That is 11% on three nodes and 4% on nine, where the p99 of reads rose from 10 to 13 ms. About one attempt in eight is rejected in the first row, and each of those costs a connection.
A pair of profiles showed 8%, thinly spread: 1.1% to accept connections, 0.6% to close them, 0.7% to report proofs, and 0.6% more to look up stakes. The rest was not traced.

Two guesses at the rest were wrong, and neither change was kept. They ran in a later, noisier series.

| change | µs for each accept |
|---|---|
| none | 1,159, 1,129, 1,062 |
| A few new connections cause no early poll, which splits a batch. | 1,155, 1,095, 1,052 |
| That, and a proof sends no sent set of its own. | 1,174, 1,131, 1,080 |

A finer measurement later showed that split batches do cost about 3%; see [connections](connections.md).

## Found on the way

- **TLS's farewell turns an honest close into a reset**, since clients leave it unread. So the node sends nothing after an answer that owes proof.
- **The node's own end of stream hides a reset.** Java shuts a socket down before it closes it. If both sides have ended their streams by then, no kernel sends a reset.
  The simulation found that for requests that themselves say `Connection: close`. The node now waits 100 ms for such a client to close first.
  It cannot wait for ever, since some clients read to the end of the stream. Those pay the 100 ms.
- **A request can be pipelined without the node seeing it**, if it is still on its way when the answer leaves. A request that really follows an answer acknowledges all of it, so only such a request is proof.
- **TCP's timeout is no measure of a lost answer**; see [far-link-loses-answer](bugs/far-link-loses-answer.md).
- **A take-back still leaves a read of version 0**, though an unproved fetch now replaces only reads of its own version. One of those may be an MCP call that is cancelled later, and what that call replaced must then count.
