# two-vouches-two-quarantines

Status: intended. The simulation and the manual were corrected, and the nodes are unchanged.

**Found by** the simulation, in one of the first hundred seeds that could lose a site.

**How it showed.** Two of three members were destroyed, and the operator vouched for both empty disks. A session was reset once the cluster had a leader, and its next commit got 410.

**Cause.** The survivor was elected with one of the two, and began a quarantine. The other node took its seat 50 ms later, and its vouch began a second one, after the reset.
The simulation expected one quarantine for all vouches, and the manual did not say otherwise. [The leader cannot safely skip the second](../losses.md#how-the-leader-comes-to-know).

**Fix.** The manual says that each vouch takes effect by itself. The simulation allows a 410 after a reset only if the floor has moved since, and less often than there were vouches.

**Test.** `startAfresh` in the simulation. The run that failed passes with it.
