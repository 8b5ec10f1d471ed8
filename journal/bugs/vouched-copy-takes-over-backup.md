# vouched-copy-takes-over-backup

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A copy of a cluster was started from one disk, by two vouches. Its follower was let into the original's place, and stored a base with a far higher position. Restores gave the copy from then on, while the original's follower reported health and exited with 0.

**Cause.** After a vouch a cluster says that the commits are gone, before any test for a fork. And a follower took the highest base for its own, even if its cluster had not come so far.

**Fix.** A follower exits if the place reaches beyond its cluster. One that starts after a vouch [needs the operator's word](vouched-copy-outwaits-slow-follower.md), since the original after a loss and its copy have the same disks and see the same place.

**What did not work.** The first fix waited 15 intervals for a segment of the original, dated after the vouch. That let the copy in while the original's follower was down or slow.
We did not give a cluster a new lineage at a vouch. It would end every backup just after a disaster, also one whose follower had never stopped.

**Test.** `TestAFollowerLeavesAPlaceThatIsAheadOfItsCluster`, `TestACopyThatHasHadAVouchIsRefusedAPlaceThatItsOriginalStillUses` and `TestAfterAVouchAFollowerStartsOnlyOnTheOperatorsWord` in `internal/cli/transfer` failed before.
