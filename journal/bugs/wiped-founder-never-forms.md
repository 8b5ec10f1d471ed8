# wiped-founder-never-forms

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** Node 0 lost its data 0.3 s after all three nodes were in the map. All three then ran, with a leader, and never served. The status asked for a directory or a backup, and only wiping every node helped.

**Cause.** The votes are shared out before the partitions, which at first only node 0 has. The others elected a leader and readmitted node 0, and all waited for copies that had no source.

**Fix.** Until the cluster has formed, a replica that no other has is made again: empty where the log begins, and then brought up to date from the log, as a copy is. The leader does not cut the log before the cluster has formed, while it is within half of its budget.
That is right even if the node's map is out of date, since it is what the partition really was at that entry. If the log has been cut, the replica is behind the cut like any other, and serves nothing.

**What lost.** Giving out no votes until the partitions are copied was not built. The others would then hold partitions of a cluster with no voter, and a second founding refuses nodes that have data.

**Cost.** None that is stored or sent. A node of version 7 does not do it.

**Test.** `TestAClusterFormsThoughAnyFirstMemberIsEmptiedAtAnyMoment` in `internal/node`. It took the place of this bug's own test once [all first members founded together](../founding-together.md).
