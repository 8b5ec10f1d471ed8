# commit-delayed-in-network

Status: fixed where the hang-up is behind the commit. The rest is a limit of the idea.

**Found by** the independent test of recorded histories, by a model.

**How it showed.** Packets to a node were dropped for 5.5 s. The agent timed out, closed, and read again elsewhere. Its kernel then repeated the old PUT, which was accepted 12 times of 12.

**Cause.** The node dated the commit when it came. The client's FIN was behind it, but a kernel sends that only once the request is acknowledged, and the node's kernel delayed the acknowledgement.

**Fix.** If a connection has been quiet for half a second and the session has read elsewhere since, the node acknowledges at once, waits two round trips and a millisecond, and looks for a hang-up. A commit or reset whose client has gone is not begun, with or without a key. The script now shows 0 of 12.

**What is left.** The client keeps the connection open, or its FIN is lost too. Every node then sees the same bytes at the same times in these two histories:

1. An agent is rejected. It fetches on one connection, plans again, and commits on another that has been quiet.
2. It sends its old plan on that quiet connection, and the network holds it. It fetches, and the plan then arrives.

The first must be accepted, since that agent's next attempt looks the same. A roll call adds nothing, because no node has had a byte of the commit before the fetch.

TCP's timestamps do not tell the two apart either. A segment that is sent again carries the time of that sending, so after a drop it looks new.
They would show a packet that waited in a queue, but only if the client sends them and no relay ends the connection, and a node would have to capture packets to read them.

A first copy that reaches no node comes to the same. [One such case](draining-node-counts-as-witness.md) has been stopped.

**Cost.** That wait, for the commits of agents that spread slow work over several connections.

**Test.** `TestCommitThatTheNetworkHeldBackIsDroppedIfItsHangUpIsBehindIt` and `TestCommitOfAnAgentThatKeepsToItsConnectionWaitsForNoHangUp` in `internal/node`; `TestCommitOnAConnectionThatWasQuietCanWaitForAHangUp` in `internal/server/httpapi`. `TestCommitThatTheNetworkHeldBackGainsNothingFromAFetchThoughItsClientStillWaits` shows what is left.
