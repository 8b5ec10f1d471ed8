# commit-delayed-in-network

Status: narrowed, still open.

**Found by** the independent test of recorded histories, by a model.

**How it showed.** Packets to a node were dropped for 5.5 s. The agent timed out, closed, and read again elsewhere. Its kernel then repeated the old PUT, which was accepted 12 times of 12.

**Cause.** The node dated the commit when it came. The client's FIN was behind it, but a kernel sends that only once the request is acknowledged, and the node's kernel delayed the acknowledgement.

**Fix.** If a connection has been quiet for half a second and the session has read elsewhere since, the node acknowledges at once, waits two round trips and a millisecond, and looks for a hang-up. A commit or reset whose client has gone is not begun, with or without a key. The script now shows 0 of 12.

**What is left.** If the client keeps the connection open, or its FIN is lost too, the node sees the same bytes at the same times as for a commit that was planned after the fetch. Rejecting both would lock out every agent that reads on one connection and commits on another, since its next attempt looks the same.

TCP's timestamps do not tell the two apart either. A segment that is sent again carries the time of that sending, so after a drop it looks new.
They would show a packet that waited in a queue, but only if the client sends them and no relay ends the connection, and a node would have to capture packets to read them.

**Cost.** That wait, for the commits of agents that spread slow work over several connections.

**Test.** `TestCommitThatTheNetworkHeldBackIsDroppedIfItsHangUpIsBehindIt` and `TestCommitOfAnAgentThatKeepsToItsConnectionWaitsForNoHangUp` in `internal/node`; `TestCommitOnAConnectionThatWasQuietCanWaitForAHangUp` in `internal/server/httpapi`. `TestCommitThatTheNetworkHeldBackGainsNothingFromAFetchThoughItsClientStillWaits` shows what is left.
