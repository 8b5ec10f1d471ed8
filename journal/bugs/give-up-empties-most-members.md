# give-up-empties-most-members

Status: open.

**Found by** the simulation: seed 402150 at `a79a77c4`.

**How it shows.** With groups, two of three members lose their disks, which is beyond promise 1. They start empty and are vouched for, and the operator gives up a lost bundle. Both then stop with `ErrDiverged`, and are emptied again as the manual says. The third member never wins an election, and the other two wait.

**Cause.** A node stops for good if one of its replicas has applied an entry that was given up. Emptying it also takes its log, which was sound. The simulation's operator does not vouch a second time, so we have not seen whether that ends the outage. Nor did we trace why these two had got past the lost entry.

**What is left to try.** Have such a node drop only those replicas, and keep its log and its vote. No fix has been attempted.

**Test.** None. The seed repeats only at that commit, and the history has not been scripted.
