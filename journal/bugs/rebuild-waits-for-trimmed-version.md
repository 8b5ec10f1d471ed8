# rebuild-waits-for-trimmed-version

Status: fixed.

**Found by** an independent test of the fix for [one-short-partition-stops-all](one-short-partition-stops-all.md), by a model.

**How it showed.** Two of six nodes died, and no disk was damaged. Four moves from the last replica never ended, and held up all the others. The log filled, and every request got 503.

**Cause.** That fix had a new copy wait for every old version while a majority was down, since that majority might be the one that stored it.
But the last replica may list a version that it gave up long ago, or trim one between the copy of its records and the fetch of its body. No node would ever supply that.

**Fix.** A new copy does without an old version that all live replicas lack, however many are down.

**A first fix that went too far.** It let every replica do so. Two of five that lacked a version then counted as whole, and the three that had it were replaced after 20 s. The same tester saw that in the code.
A replica now goes on waiting while a majority is down. `TestAnOldVersionOutlivesTheAbsenceOfTheMajorityThatHasIt` in `internal/node` failed without that.

**The option that lost.** The source could say that it has trimmed a version or given it up. It would have to remember that across restarts, and tell it from damage that this very request has found.

**Siblings.** A last replica that is itself still looking for an old version started no move, as with a current one. The earlier bug's custodian has since ended that.

**Cost.** If the last replica's copy of an old version is damaged and it has not yet noticed, the version goes with the absent nodes' copies. A current version never does.

**Test.** `TestAnOldVersionThatTheLastReplicaHasGivenUpHoldsUpNoRebuild` in `internal/node` failed before. With the report's script, and its control, the dead nodes held no partition 27 s after the kill.
