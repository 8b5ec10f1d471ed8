# survivor-hides-vouch

Status: fixed.

**Found by** a tester's attempt to break the fix of [pair-splits-under-one-name](pair-splits-under-one-name.md), by a model. That fix had made it more likely.

**How it showed.** While a cluster of three was being set up, one of its first two nodes was joined again at its address. All three ran and none ever served, and the other two said only that 2 of 3 nodes had joined.
In a running pair the survivor said that it waited for a node which was running. Only the new host asked for the vouch.

**Cause.** A node explained only its own disk and the voters that it did not hear. Before a cluster has formed, the new host's reply counts, so there was nothing to explain.

**Fix.** A node that has no leader, and needs no vouch itself, names each voter that answers from a new host, and sends the operator there. Its log says the same.
It does not give the command, since the new host's status has the warning that goes with it. That warning now appears before the cluster has formed too.

**An attempt that lost.** Comparing keys only once the cluster has formed would save the vouch. But the map that says "not formed" may be on an old copy of one disk. That and two new hosts would form a second cluster beside the real one.
So would each side of a cut between the first two nodes, if it replaced the other. This was reasoned, and not built.

**Cost.** Joining one of a cluster's first two nodes again, before the third has joined, takes a vouch.

**Tests.** `TestTheSurvivorOfTwoNamesTheHostThatNeedsAVouch` and `TestEveryNodeOfAFormingClusterNamesAHostThatNeedsAVouch` in `internal/node`, which failed before.
