# seed-100813

Status: fixed.

**Found by** fresh seeds of the simulation, about one in 200. Seeds 156082 and 156385 show it best.

**How it showed.** A commit was slow, and a parallel one of its session was refused meanwhile, as with `edit_mismatch`. The slow one then got the `unread_target` which says that its reads could not be proved.

**Cause.** A replica that reads a small session back from disk, after a restart or an eviction, gave no view from before its last change. [A refusal](refusal-is-no-read.md) had become such a change.
But as a rule it only adds a read, so the earlier views are all still there.

**Fix.** A refusal's record notes the last change before it, unless the refusal has ended a read. A session that is read back gives views from that change on.

**Failed attempt.** We first blamed the checker, and had it excuse any commit that a refusal overlapped. That hid an attempt which agents had not needed before.
The checker now excuses only a refusal that may have replaced the read of an earlier one for the same shard. That read counts for the slow commit, and it is lost like one that a fetch has replaced.

**Cost.** A few bytes in each such record, in a field that it had left empty. Only version 8 has those records.

**Test.** `TestARefusalLeavesAStoredSessionItsEarlierViews`, and `TestARefusalJustifiesNoOtherRejection` for the checker.
