# Whatever a node forgets, rejects

Chosen: **a node says what it cannot vouch for, and a commit that such a gap could bear on is judged by the reads from before it.**
The code is `internal/gateway/forgiven.go`, `rollcall/forgetting.go`, `core/arrival/unread.go` and `dropped.go`, and `core/session/held.go`.

## The problem
[First copies](first-copies.md) and broken uploads are kept only in memory, and a missing entry looks like a new commit or a whole body.
[The roll call](roll-call.md#widened) already had an answer for a node that is away: a stale read that a fetch has replaced, called a *forgiven read*, counts once more.
But five open bugs showed gaps that never reached that answer. We went through every table that can lose an entry, and every place where a node has bytes that it has not read.

## The rule

| the gap | it left | it now leaves |
|---|---|---|
| A node restarts while the session's read is current. | A position, which a fetch of the same version or the session's own write then outran. | The same position. A read is as old as the session's first read of its shard since the last rejection for it. |
| A node has a first copy when another commit is accepted, and restarts later. | Nothing, if that commit had a key. | The forgiven reads, but for those of the shards that the commit wrote. |
| A session has over 16 first copies, or its list is pushed out. | Nothing. | The list is now an exact index. |
| An MCP post stalls or breaks off before its key. | A guess by its length, at one node. | A span of the order in which the node is no witness for that sender. |
| A copy lies unread behind a download, a long poll or half a request. | Nothing. | The same. A roll call looks into that socket. Chunked bodies in a pipeline are now read past. |
| A node that was cut off is removed, and the others restart. | Nothing. | A time in the map. |
| A flood pushes out a broken upload. | Nothing. | Its tag, in a Bloom filter. The next body with that tag gets one 400. |
| Every node that knew of a broken upload restarts. | Nothing. | For ten minutes, a fetch from before the node's start permits no stream without a digest. |

None of these dates a commit by the gap itself, which would reject its agent for good. Each costs one rejection, after which the agent reads again and passes.

The guess by length stays. It also rejects a retry that follows a rejection, which the rule does not, and nothing that was rejected was to be accepted.
For the same reason, and because replicas of version 8 apply the same events, the counting of setbacks stays too. So this added nearly 600 lines, and deleted little.

## Results
These ran on three processes on loopback, on a machine at a load of 30 to 80 on 32 cores. Each row is one run of each build.

| accepted | before | after |
|---|---|---|
| a stale retry, after an accept with another key and a restart of all nodes | 10 of 10 | 0 of 10 |
| a stale retry, after such a restart and a fetch of the same version | 10 of 10 | 0 of 10 |
| the rest of a stream, after such a restart | 10 of 10 | 0 of 10 |
| *those agents' next attempt, after a fetch* | 30 of 30 | 30 of 30 |
| a stale retry whose first copy lies behind a download | 20 of 20 | 0 of 20 |
| *an honest commit beside such a download* | 20 of 20 | 20 of 20 |

The cost is in attempts after a restart. Each shard that a session held across it can cost one, whenever the session first refreshes a stale read of it and commits with a key. We did not measure that on a fleet.

## Joined packets
A stall is one more time of which a node knows nothing. It used to trust the last packet's stamp for 100 ms, and now does for 30. Here a node was stopped for 60 ms, and a commit came in two packets. There were three runs of each build, all alike.

| accepted | 100 ms | 30 ms |
|---|---|---|
| a stale commit, with the fetch between its packets | 40 of 40 | 0 of 40 |
| an honest one, with the fetch just before both, in the same stall | 40 of 40 | 0 of 40 |

We expected the shorter bound to lose, since a busy node's polls are often late. It did not. We ran 24 or 48 agents and three nodes on two cores of the busy machine. Each agent fetched at one node, and at once sent two packets to another.
With kept connections none of 42,446 commits was rejected, and with new ones none of 48,858.

## What lost

| option | figures | why not |
|---|---|---|
| Put every doubt in the log, erase no read, and trust any fetch after any rejection. | A model of it accepted nine kinds of history that are rejected today, seven of them stale plans. | It is weaker. Five of those histories are now tests, in `internal/node/histories_test.go`. |
| Store the other first copies in the session at each accept. | Not built. | A key that is never retried would stay for good, and dropping it is forgetting again. |
| Retell all first copies to a node that has restarted. | Not built. | It does nothing when all nodes lose power, and sends up to 65,536 entries for each restart. |
| One age for a whole session, in place of one for each read. | Not built. | A rejection for one shard would excuse all others. |
| Date a read by its version, which needs no new field. | Not built. | Every absent shard would be older than every restart. |
| Count every connection whose answer waits as hiding a copy, with no look at its socket. | It stopped 20 of 20 stale retries, and rejected 20 of 20 honest commits. | The look costs two system calls, and only that sender's roll calls make it. |
| Ask all nodes for uploads before every short PUT. | Rests that came at once after a break at 5 ms fell from 177, 162 and 157 of 200 to none. A create's median went from 1.38, 1.15 and 1.64 ms to 2.36, 1.85 and 1.76 ms. | A plain PUT must not get dearer, and the roll call's cost grows with the nodes. [It is back](bugs/rest-of-stream-passes.md), on marks. |
| After a restart, let the session's own write permit no stream either. | 60 seeds passed. A history of just that case fails the checker, as an unjustified rejection. | The checker is to learn no new excuse. |
| After a restart, refuse each stream once with 400. | Not built. | Node.js sends chunked bodies by default, and no library recovers from a 400. |
| After a flood, doubt every upload. | Not built. | Any holder could then have everybody's PUTs refused. By calculation the filter mistakes one tag in 100,000 after a million uploads in ten minutes, and one in 100 after six million. |

## Wrong turns
- An idle node placed a flood's loss in the order only when it was next asked. That had been harmless while a fetch made a read young again. Now it rejected an honest agent a second time, so the node asks the leader at once.
- A chunked request in a pipeline first counted as hiding whatever followed. A test of an honest agent failed, and reading past the body turned out to be as short.
- A session reads a rejection's names from its outcome, and [a large one had lost them](bugs/large-session-forgets-what-was-named.md) all along.
