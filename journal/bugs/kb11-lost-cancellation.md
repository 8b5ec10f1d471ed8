# kb11-lost-cancellation

Status: narrowed, still open.

**Found by** the models that wrote the MCP endpoint, and shown by the independent check of a record against the promises, by a model.

**How it showed.** An MCP read's cancellation got 429 or 503. No client sends one again, so the ignored answer replaced a stale read, and the stale write was accepted.

**Cause.** Admission refused a notice like any other request. One that got 503 is tried on for as long as its node lives, but only there.

**Fix of the 429.** A node that has no room for an MCP post of up to 2 KiB reads it all the same, and serves it if it only cancels calls. That holds for the limits on requests, on memory and on connections.

A notice that got 503 before its sender was known was [lost without any death](token-loses-cancellation.md).

**Second fix.** A node [tells the others](../roll-call.md) of a notice that it has refused or is slow to log, and a commit after a replaced stale read asks them. The commit's own node then logs the notice first.
So a notice outlives its node, and the bound of 1,024 kept posts.

**Third fix.** Every commit whose session has a read that can be cancelled [asks all nodes](../roll-call.md#widened), and gets the notices that lay in their sockets or are being served. Writes right behind a notice fell from 29 of 100 to none.
While a node is away, a stale read that was replaced before any rejection counts once more, so the script shows 0 of 1. A full node finds a notice anywhere in a long post.

**Fourth fix.** A commit that rested only on first fetches waited 50 ms for a node. With a read that can be cancelled it now waits 150 ms for each, and [longer for the fetch's own](../roll-call.md#tracing-a-fetch).

**What stays open.** A notice that gets 503, or no answer, is lost if its node reaches no other before the commit comes. To the other nodes these two histories are the same:
1. The agent was rejected, read again, sent no notice, and commits. This must be accepted.
2. The agent was rejected, and cancelled the new read at a node that was cut off and then died, and commits.

A first fetch that is cancelled there likewise permits a blind write. A node that takes over 150 ms is alike to one that is down, beside which a commit is promised its answer within 250 ms. That much is a limit of the idea.
Rejecting both while a node is silent would lock MCP agents out for as long as it is down. Keeping the notice on that node's disk helps only if the node is back before the commit, which comes within seconds, and would put a sync on the path of a request. It was not built.

These are not alike, and are open:
- A commit with another token overtakes a notice whose sender no node has identified yet. An unchecked token must not cancel a session's reads.
- A commit at another node overtakes a notice that a node [without the cluster's naming](notice-cancels-other-sessions.md) has yet to identify, if the session's name depends on that naming.
- Its node has died or already kept 1,024, and the session's next commit comes over ten minutes or 32,768 doubts later.

For the first two, a roll call could wait until each node has identified all that it keeps. But any unchecked sender could then slow every commit of the cluster. Sending the notice's credentials to the commit's node would avoid that, and has not been attempted.

**Cost.** A refusal of a small MCP post waits for its body.

**Tests.** `TestABusyNodeTakesACancellation` is in `internal/server/httpapi`. So are `TestNoCommitOvertakesANoticeThatIsBeingServed`, `TestWhichNoticesOutlastAnOutage` and `TestWhichNoticesAFullNodeTakes`. `TestACancellationThatGot503`, `TestCommitHeedsANoticeAtASlowNodeThatDidNotServeItsFetch` and `TestCommitLogsTheNoticeThatAnotherNodeCannot` are in `internal/node`.
`TestACancellationAtANodeThatStaysCutOff` is expected to fail, and so is `TestWhichCommitsOvertakeAKeptNotice` with another token.
