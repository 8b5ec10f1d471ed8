# late-retry-overtakes-first-copy

Status: fixed.

**Found by** the independent test of the second fix to retries, by a model.

**How it showed.** A stale PUT with a key timed out at a paused node. Its agent fetched elsewhere, and retried there on a pooled connection 50 ms before the node resumed. The retry was accepted, 70 times of 248. At 200 ms before, none was.
With a large backlog, retries that did wait were accepted too: 352 of 5,400 with 900 agents, and 6,022 of 10,000 with 2,000, on nodes with two cores.

**Cause.** A commit waited for an earlier copy only if it had itself lain unseen for over 100 ms, and then for a fixed 50 ms. Both were guesses at a fact that the node can know: whether any request from the stall is yet to be taken up.

**Failed attempts.** Three fixes refined that guess, and a test broke each: [retry-overtakes-first-copy](retry-overtakes-first-copy.md), [token-retry-overtakes-first-copy](token-retry-overtakes-first-copy.md) and [pipelined-keys-wait-50ms](pipelined-keys-wait-50ms.md).

**Fix.** The timed hold is gone from the gateway. The poller reports a gap of over 100 ms between its polls before it hands over anything. Commits with keys then wait until the connections in the listener's queue have been accepted, and each request that was handed over by then has had its key filed.

The tester's script then showed 0 of 248, and 0 of 12,000 with 2,000 agents.

**Siblings.** A key was filed at four chosen waits, and not during a slow upload, in the admission's queue, or behind other calls of an MCP batch. The key in a head is now filed in `GoAlone`, which comes before every wait, and a batch's keys before its first call.
A request that then turns out to be bad input takes its key out again, so that a corrected one is not dated by it.
A first copy is still unknown until its key has come: see [kb7-retry-after-503](kb7-retry-after-503.md).

Its tester found [a regression](keyed-commits-held-by-busy-listener.md) and four gaps, which begin at [two-long-posts-share-a-date](two-long-posts-share-a-date.md). It also found the new tests less strict than those that they replaced, in two ways.
They now check the stored rejection, and `TestABacklogLastsUntilTheRequestsFromBeforeItsFlushAreTakenUp` checks the wait.

**Cost.** After a stall, commits with keys wait for as long as the node takes to read the heads in its sockets. If that outlasts their time they get 503. Each request is counted once, with one lock for each poll.

**Tests.** `TestRetryAtAPausedNodeIsDatedByItsFirstCopy` in `internal/verify/faulttest` pauses a real node. Before the fix it failed in 2 runs of 3, with 194 and 255 stale accepts in 900.
`TestRetryThatAStalledNodeTakesUpFirstIsDatedByItsFirstCopy` in `internal/server/httpapi` forces the order, and replaces three tests of the gateway's hold. Beside it are `TestRetryIsDatedByAFirstCopyWhoseUploadIsUnderWay` and `TestSlowUploadThatWasBadInputDatesNoOtherWithItsKey`.
