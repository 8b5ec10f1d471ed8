# vouched-copy-takes-over-backup

Status: fixed while the original has a follower.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A copy of a cluster was started from one disk, by two vouches. Its follower was let into the original's place, and stored a base with a far higher position. Restores gave the copy from then on, while the original's follower reported health and exited with 0.

**Cause.** After a vouch a cluster says that the commits are gone, before any test for a fork. And a follower took the highest base for its own, even if its cluster had not come so far.

**Fix.** A follower exits if the place reaches beyond its cluster. After a vouch it changes nothing until 15 intervals have passed, in which any other follower stores a segment.
It exits if the place has an object from before the floor that is dated after the vouch, since only another cluster can have made that.

**What is left.** Take a cluster that loses its last commits in a vouch, and a copy that was made before those commits and has the same vouch while the original's follower is down.
Both have the same disks and see the same place, and the first must be let in. So the second is too. The original's follower then exits when it comes back, and its age grows.

**What did not work.** We did not give a cluster a new lineage at a vouch. That closes the rest, but it ends every backup just after a disaster, until someone sets up a new place.

**Cost.** The base after a real vouch comes up to 15 s later. If a node's clock is ahead of the leader's by more than the outage lasted, the follower is refused wrongly, and needs a new place.

**Test.** `TestAFollowerLeavesAPlaceThatIsAheadOfItsCluster` and `TestACopyThatHasHadAVouchIsRefusedAPlaceThatItsOriginalStillUses` in `internal/cli/transfer` failed before. `TestACopyThatHasHadAVouchIsRefusedAPlaceWhoseFollowerIsDown` is marked for what is left.
