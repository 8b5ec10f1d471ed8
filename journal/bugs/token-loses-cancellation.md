# token-loses-cancellation

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** While the majority was away, an MCP client with an issued token cancelled a read, and the notice got 503. No node died. The ignored answer counted as read, and a stale write was accepted, 3 times of 3.

**Cause.** Only the gateway tried a notice again. A node whose table of tokens is too old refuses a request before the gateway sees it.

**Fix.** The node reads such a post, and keeps its [notices](notice-in-batch-not-kept.md) with its head. It identifies the sender as soon as it can, and then hands the notice to the gateway.

**What lost.** Going by the last copy of the table needs no waiting. But a revoked token could then cancel its holder's calls, and a node that has just started may have no copy.

**Siblings.** A node that has just started and does not know how sessions are named lost the notice in the same way, and so did one that could not confirm the token after the body, or the naming after the notice. All now keep it.

**Limits.** A node keeps 1,024 such notices whose token was in its last table, and 1,024 others. One more is lost as in [kb11-lost-cancellation](kb11-lost-cancellation.md), and so is one of over 2 KiB that waits for `100 Continue` during the outage, or that meets a full node.
A shorter one that waited for `100 Continue` was lost too, until the node kept [the ends of a post that it passes over](mcp-refusal-kills-python-agent.md).
A kept notice is logged two or three rounds after the majority is back, and undoes no commit that is decided before then. Its sender's commits at that node [wait for it](write-overtakes-kept-notice.md).

**Cost.** A goroutine and a copy of the request for each notice, while the outage lasts.

**Tests.** `TestANoticeOutlastsAnOutageThatHidesItsToken` and `TestANoticeOutlastsTheStartOfItsNode` in `internal/server/httpapi`. Both failed before, as did the first case of `TestWhichNoticesOutlastAnOutage`.
