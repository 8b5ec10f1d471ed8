# refusal-erases-acknowledged-writes

Status: fixed.

**Found by** the independent check of a record of clients' requests under faults, by a model.

**How it showed.** Three agents appended to a log, and got 200. At the same moment a fourth's append named a wrong `version`, and was told the second one's. A fork of its session then appended, and the third line was gone on every node. It took no fault, and showed in one race of 40. No release had it.

**Cause.** It came with the fix of [refusal-is-no-read](refusal-is-no-read.md). A read is a version and a position at which that was current. A later commit trusts the pair: the leader looks only for writes after the position, and the version becomes the write's base.
The fix used the rejection's position. But a `stale_read` is not checked in its second round, so the shard could have moved again by then.

**Fix.** The version is recorded as of the position at which a replica showed it. A replay records the version that its answer names, as of that version's own position.
Checking such a rejection in every round would have done too, but it could lose the race on a busy shard again and again.
The other refusals were gone through. Each is placed only if the shards that it tells of are unchanged, in observe mode too.

**Cost.** One operation in the log for each mismatched write, where there was one for all.

**Test.** `TestARejectionThatNamesAnOvertakenVersionErasesNoWrite`. The simulation had not shown it in over a thousand seeds.
