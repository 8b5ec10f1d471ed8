# two-puts-both-accepted

Status: fixed.

**Found by** the independent test of recorded histories, by a model.

**How it showed.** With no fault, 17 of 2,399 pairs of parallel PUTs both got 200, and the one that was sent first overwrote the other.

**Cause.** A commit arrived at its barrier. A sibling that was decided while it waited for a tick and a batch thus passed for an earlier commit, under rule 5.

**Fix.** A commit is placed by the time of its first byte; see [dating](../dating.md). The script now shows 0 of 1,200.

**Tried, or not built.** Treating every own write that the node had not yet heard of as parallel would reject an agent that commits twice in a row on two nodes.

**What is left.** The windows of [kb8-first-byte-window](kb8-first-byte-window.md) apply to siblings too.

**Cost.** A commit whose session may have been active since that byte takes a barrier first. `TestAgentThatMovesOnAtOnceIsNotRejectedHoweverSlowItsNextNodeIs` guards the honest side.

**Test.** `TestRequestsThatOvertakeACommitOnItsWayToTheLeaderAreLaterThanIt` in `internal/node`.
