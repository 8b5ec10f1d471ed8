# write-overtakes-kept-notice

Status: fixed.

**Found by** an independent test of the fixes to retries and cancellations, by a model.

**How it showed.** In an outage an MCP cancellation with an issued token got 503, and [its node kept it](token-loses-cancellation.md). No node died.
1. The agent sent its stale write to the same node, 1 s before the majority came back. It was accepted 29, 42 and 44 times of 120.
2. First came 1,100 notices with a token that was never issued. All 120 stale writes were accepted, 3 s after the outage.

**Cause.** A kept notice is identified in a goroutine of its own, and nothing put it ahead of its sender's commits. And all senders shared the 1,024 places.

**Fix.** A kept notice is filed under its token and session, and a commit with both waits until the gateway has it. The commit's arrival is fixed and its keys are filed first.
Other posts do not wait, since they may be notices. Those whose token was in the node's last table have 1,024 places of their own. Both scripts then showed 0 of 120.

**What lost.** Giving unknown tokens half of the places would have lost more notices at a node that has just started, and has no table.

**What is left.** A commit at another node or with another token does not wait, nor does one that gets ahead of a notice which has no answer yet. That is part of [kb11-lost-cancellation](kb11-lost-cancellation.md).

**Cost.** Such a commit waits for the notice to be logged, and gets 503 at its deadline or if the node stops. It then dates only a retry at that node, as in [kb7-retry-after-503](kb7-retry-after-503.md).
A node keeps up to 2,048 notices.

**Tests.** `TestACommitWaitsForTheNoticeThatItsNodeKept` and `TestUnknownTokensLeaveRoomForOtherNotices` in `internal/server/httpapi`. Both failed before.
`TestACommitWaitsForAKeptNoticeOnlyUntilItsDeadline` and `TestAKeptNoticeHoldsOnlyItsSendersCommits` bound the wait.
