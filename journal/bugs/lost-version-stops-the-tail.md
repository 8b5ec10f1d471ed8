# lost-version-stops-the-tail

Status: fixed.

**Found by** the review of the code, by a model.

**How it showed.** By reading, and then with a proxy that answers 503 for one segment, as a cluster may that has lost every copy of a version. The follower asked for it until the history had passed it, and saved nothing later. We did not damage real replicas.

**Cause.** Only a 410 made the follower leave a gap.

**Fix.** If a segment fails for 30 intervals while the cluster serves otherwise, the follower takes a base. That works once the lost version has been written over, and shows that every partition serves. If the segment fails as long again, the follower reports a gap and goes on from the base.

**Cost.** One base, if some partition is out of reach for that long.

**Test.** `TestAFollowerGetsPastAVersionThatTheClusterCannotGive` in `internal/cli/transfer` failed before.
