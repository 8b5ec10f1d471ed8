# kb11-lost-cancellation

Status: narrowed, still open.

**Found by** the authors of the MCP endpoint, and shown by the independent check of a record against the promises, by a model.

**How it showed.** An MCP read's cancellation got 429 or 503. No client sends one again, so the ignored answer replaced a stale read, and the stale write was accepted.

**Cause.** Admission refused a notice like any other request. One that got 503 is tried on for as long as its node lives, but only there.

**Fix of the 429.** A node that has no room for an MCP post of up to 2 KiB reads it all the same, and serves it if it only cancels calls. That holds for the limits on requests, on memory and on connections.

A notice that got 503 before its sender was known was [lost without any death](token-loses-cancellation.md).

**What stays open.** A notice that gets 503, or no answer, is lost if its node dies before it reaches a leader. To the other nodes these two histories are the same:
1. The agent read the answer, sent no notice, and commits. This must be accepted.
2. The agent cancelled the call at a node that was cut off and then died, and commits.

Rejecting both while a node is silent would lock MCP agents out for as long as it is down. Keeping the notice on that node's disk helps only if the node is back before the commit, which comes within seconds, and would put a sync on the path of a request. It was not built.

A node that lives loses a notice past its bounds on memory: one after the 1,024 that it keeps for senders that it cannot identify ([unknown tokens have 1,024 of their own](write-overtakes-kept-notice.md)), and one in a post of over 2 KiB that meets a full node and does not fit its parser's buffer, or waits for `100 Continue` in an outage. A holder's rate [loses none](429-loses-cancellation.md).

A kept notice [holds only its sender's commits at its own node](write-overtakes-kept-notice.md). Until it is logged, a commit at another node or with another token can overtake it. So can one that is sent before the notice has any answer.

**Cost.** A refusal of a small MCP post waits for its body.

**Tests.** `TestABusyNodeTakesACancellation` in `internal/server/httpapi`. `TestACancellationThatGot503` in `internal/node` is expected to fail where the node dies.
So are `TestWhichNoticesOutlastAnOutage` and `TestWhichNoticesAFullNodeTakes` in `internal/server/httpapi`, past those bounds, and `TestWhichCommitsOvertakeAKeptNotice`.
