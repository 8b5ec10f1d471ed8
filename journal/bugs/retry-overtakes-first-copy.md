# retry-overtakes-first-copy

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A stale PUT with a key timed out at a paused node. Its agent fetched the shard elsewhere, and sent the PUT to that node again. When the node resumed the retry was accepted, 11 times of 12.

**Cause.** A key's arrival was filed only when its copy had been refused. Two copies in one node knew nothing of each other, and the older one needs more steps.

**Fix.** The gateway files every keyed commit when it begins, and one that waits for the tokens is filed before that wait. A commit looks for an earlier copy again when its span is fixed. That left 4 accepts in 312, since the requests in a stalled node begin in any order. So a keyed commit that has lain unseen for over 100 ms also waits 50 ms, and looks again. The script then showed 0 of 384.

That timed wait has since been [replaced](late-retry-overtakes-first-copy.md).

**Siblings.** The kernel gives waiting bytes the time of a FIN that joins them, so a first copy whose client had closed was dated at that close. Such a stamp is no longer trusted. A copy whose upload is still under way is filed only when that ends or breaks off, which is part of [kb7-retry-after-503](kb7-retry-after-503.md).

**Cost.** Those 50 ms after a stall, and an entry in a map for each keyed commit in flight.

**Tests.** `TestRetryIsDatedByAFirstCopyThatStillWaitsInItsNode` in `internal/server/httpapi`, `TestRetryThatAStalledNodeTakesUpFirstIsDatedByItsFirstCopy` beside it, and `TestOnePacketThatWaitsInAStalledProcessIsNotDatedByItsClientsClose` in `internal/net/socket`.
