# slower-member-never-votes

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** One member's syncs took 100 ms, and it was restarted under a load of 400 commits a second. It kept up with the log, but stayed `not_voting` and unready for as long as it was watched.
A rolling restart could not go on. If it was a new host and the leader was then killed, the other two answered 503 until a vouch.

**Cause.** The leader promoted a learner only within 8 entries of the commit index. One that is a steady 100 ms behind two quick members is always further back than that.

**Fix.** The leader also times a learner in laps, each to the index that had committed when the last ended. Once a lap is no shorter than the one before, and under 6 s, the learner is as near as it will come, and is promoted.

**An option that lost.** Promoting a learner that has what had committed a second ago leaves the same bug for a disk that takes over half a second. A longer allowance would promote one that is still catching up quickly.

**Siblings.** The same test admits the successor of a member that is removed or gone, and a member that is far away in the network.

**Cost.** None for a learner that comes within 8 entries. One whose disk cannot keep up with the load is promoted too, and lags as it would have without a restart. The fix caused [slow-successor-stalls-all](slow-successor-stalls-all.md).

**Test.** `TestAMemberWithASlowerDiskGetsItsVoteBackUnderLoad` in `internal/node`, with syncs of 100 and 600 ms. Both failed before.
