# pair-swap-never-ends

Status: fixed.

**Found by** the random orders of [uncounted-host-keeps-original-out](uncounted-host-keeps-original-out.md), on the first attempt at its fix. We know of no way to it in an earlier build.

**How it showed.** One of two voters had two hosts. While one ran the old member ID, the other was added as a learner under a new one, and then took the tenure. The cluster never had a leader again, and said that it waited for nobody.

**Cause.** The learner's disk lacked the old ID, so the leader proposed a joint swap. In a pair that needs both the old ID and the new one until it ends, and a node runs one at a time.

**Fix.** The leader of a pair proposes no such swap. The node resumes its old ID, as an emptied member of a pair always has.

**Siblings.** With three voters the other two can end the swap. The wait if one of those is lost is in [KB21](KB21.md).

**Cost.** None.

**Test.** `TestAPairSwapsAMemberIDOnlyInOneEntry` in `internal/consensus` has the rule, but passes if the leader ignores it. `TestTheLeaderOfAPairProposesNoJointSwap` beside it fails then. The order that showed it passed 30 times of 30 with this fix alone. The other bug's final fix leaves too short a window for a test of whole nodes.
