# Proof by the next request

The code is `internal/server/edge/habit.go`.

## The problem
A fetch that would replace a stale read [needs proof](delivery.md), and its answer asks the client to close the connection. About one attempt in six ends so.
Under TLS each close costs a handshake. A profile put that at over half of all that TLS adds to an accept.

The connection's next request has always been proof too. So leaving the header out is safe: the fetch still helps only once it is proved.
The risk is to honest agents. One that commits on another connection, and leaves this one idle, never gives proof and is rejected. The node must therefore guess whether the next request will come here.

## The guess

| option | verdict |
|---|---|
| Leave every connection open. | Not built. Any pool with two connections would be rejected in many of its recoveries. |
| Close the idle connection after a while, and take the client's close as proof. | Not built. Once the node has ended its stream no reset can come, so that close proves nothing. |
| Keep the habit in the session's record. | Not built. It would put a guess into the format, which [proof by close](delivery.md) had taken out. |
| Count fetches and commits on the connection alone. | An agent that picks a node for each request would pass by chance in about 4% of its attempts, by arithmetic. |
| **Also ask the gateway, at each commit, whether the session fetched elsewhere.** | It knows that from the reads' servers, and from the answers that it still watches on other connections. |

A connection stays open once it has carried three whole attempts and no part of another. A session that has used two connections for one attempt is always asked to close, by each node that has seen that.
This is memory of the node's, and is bounded. It is not in the log, so another node may reject the same session once more.

## Real pools
Three nodes served under TLS for 40 s. Each client ran 10 or 20 agents, which read one to three shards, sometimes in parallel, and met a conflict in one attempt of seven.
The table gives the closes for each conflict, and the rejections for want of proof.

| client | attempts | closes | rejections |
|---|---|---|---|
| Python's `requests`, Java's `HttpClient` and Node's `https.Agent`, one request at a time | 8,641 | 0.03 | 0 |
| Node's agent with its pool in the order of a queue | 3,500 | 0.09 | 0 |
| The same in the usual order, through HAProxy | 3,520 | 0.22 | 0 |
| One pool for many agents (`fetch`, `requests`), or a random node for each request | 15,186 | 1.07 | 0 |
| One attempt in twenty reads in parallel | 11,981 | 0.91 | 1 |
| The same through HAProxy | 3,419 | 0.89 | 2 |
| One in five does, or all do | 7,001 | 1.06 | 0 |

That is 3 in 53,248, where the limit was one in 1,000. The worst row is at 0.06%, for sessions of about 170 attempts. A session pays once, so shorter ones would show more.

The first form had 3 in 2,949 for an agent that seldom reads in parallel. Its first parallel read was a recovery: the old connection took the refetch and stayed open, and the pool then preferred the new one.
So a new connection is now asked to close while its session owes proof on another. That leaves the pool with the right one, but only if both lead to one node. Hence the row with HAProxy.

## The gain
These are µs of the nodes' CPU for each accept of `closed`, in alternating runs of 6 s. Three nodes had four cores, and the rest of the machine was busy.

| | proof by close | by the next request |
|---|---|---|
| under TLS | 931, 1,015, 895 | 718, 769, 658 |
| in plain | 622, 593 | 572, 596 |

In plain the gain is within the noise, so there every proof is still a close. That build was this one without its test for TLS.

## What it costs
- If the proof is the commit itself, that commit waits a round for the record of the delivery. The figures include that.
- A node that stops or dies while an agent thinks takes the unproved fetch with it, which costs that agent an attempt.
- The simulation has no TLS, so it never leaves a connection open. Its clients that ignore `Connection: close` take the same path.
