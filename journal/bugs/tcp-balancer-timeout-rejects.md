# tcp-balancer-timeout-rejects

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** An ordinary client went through HAProxy in `mode tcp`, and thought for longer than its idle timeout, which is 50 s in Debian's file. It was rejected 8 times of 8. The rejections also said `carried` of a session that had never had a commit accepted.

**Cause.** HAProxy ends an idle connection with a reset, and for a minute after an answer the node took that for a drop. [resetting-client-out-of-phase](resetting-client-out-of-phase.md) made it last. The read that stands in for a dropped one has no position, so it seemed older than every accept.

**Fix.** That bug's fix, and a reset now counts only within 25 s, which is under the usual idle timeouts. A stand-in is as old as its fetch. The script, which scales the timeout to 1 s, now passes at the second attempt.

**Cost.** An answer that is closed unread after 25 to 60 s is no longer taken back.

**Tests.** `TestClientThatAlwaysResetsIsRejectedOnceUntilItsMemoryEnds` and `TestReadThatStandsInIsNotCalledCarried` in `internal/core/session`. No test waits for the 25 s.

**Since then.** The 25 s hold only for downloads; see [idle-reset-takes-back](idle-reset-takes-back.md), whose test replaces the first of those.
