# kb11-lost-cancellation

Status: fixed, but for a limit of the idea.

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

**Fifth fix.** From version 9 on a session keeps [the senders of its calls](../undoing.md#a-notice-whose-session-is-unknown). So a commit with another token, or a receiver's, finds a notice that no node has identified. So does a commit at another node, if the notice's node lacks the cluster's naming.
A node that is told of a notice also logs it within a minute, unless it is in the log. So a notice outlasts its node, however long the agent thinks.

**The limit.** A notice that gets 503, or no answer, is lost if its node reaches no other before the commit comes. To the other nodes these two histories are the same:
1. The agent was rejected, read again, sent no notice, and commits. This must be accepted.
2. The agent was rejected, and cancelled the new read at a node that was cut off and then died, and commits.

A first fetch that is cancelled there likewise permits a blind write. A node that takes over 150 ms is alike to one that is down, beside which a commit is promised its answer within 250 ms. That much is a limit of the idea.
Rejecting both while a node is silent would lock MCP agents out for as long as it is down. Keeping the notice on that node's disk helps only if the node is back before the commit, which comes within seconds, and would put a sync on the path of a request. It was not built.

Three smaller cases come to the same, since no node that can be reached has anything that ties the notice to the session.

- Its node died before it knew the session, and the others have dropped it after ten minutes or 32,768 doubts. They cannot tell it from a stranger's, so they cannot keep all such for ever.
- Its token can be checked nowhere, and is neither the commit's nor one of the last eight with which the session has made a call. A stranger's notice looks the same, and must cancel nothing.
- Its node lacked the naming, and has died since.

**Cost.** A refusal of a small MCP post waits for its body.

**Tests.** `TestABusyNodeTakesACancellation` is in `internal/server/httpapi`. So are `TestNoCommitOvertakesANoticeThatIsBeingServed`, `TestWhichNoticesOutlastAnOutage` and `TestWhichNoticesAFullNodeTakes`. `TestACancellationThatGot503`, `TestCommitHeedsANoticeAtASlowNodeThatDidNotServeItsFetch` and `TestCommitLogsTheNoticeThatAnotherNodeCannot` are in `internal/node`.
`TestNoCommitOvertakesAKeptNotice` and `TestNoCommitElsewhereOvertakesANoticeAtANodeWithoutTheNaming` test the fifth fix. `TestACancellationAtANodeThatStaysCutOff` shows the limit, and is marked as expected to fail.
