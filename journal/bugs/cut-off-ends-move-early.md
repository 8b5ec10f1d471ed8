# cut-off-ends-move-early

Status: fixed.

**Found by** the independent test of disks, by a model.

**How it showed.** A new node was cut off in the middle of its moves, which were called off after 20 s. Large shards were written meanwhile. The link came back and lost one map.
The moves began again and ended at the node's next heartbeat, without those bodies. With one replica, 8 or 9 of about 680 acknowledged shards were lost.

**Cause.** A node vouches for its copy as of the position at which it saw the map give it the partition. Bodies staged later are on a majority of the new replicas anyway.
It noted that position once, and forgot it only on seeing a map without the partition. But a node does not see every map. It went from one move straight to the next, and vouched as of the first.

**Fix.** The node keeps that position together with the epoch in which the move began, and vouches only for the move that is in its present map (`tenure` in `internal/replica/copy.go`).

**Siblings.**
- After a start or a copy, a missing body was dated by the last delta on it. So a replica could pass for whole at a position between the two. It is now dated by its own version.
- The sweep of a partition that has moved away goes by the map that it began with, and could delete a body after the partition had come back. Such a deletion is now counted like damage. This was read, and not run.

**Cost.** None.

**Test.** `TestAMoveThatBeginsAgainUnseenWaitsForTheBodiesWrittenMeanwhile` in `internal/node`, with one replica and with three. Before the fix four moves ended while 49 bodies were missing.
`TestAMissingBlobIsDatedByItsOwnVersionAndNotByItsDeltas` in `internal/replica` has the first sibling. The report's script read all of its 670 shards.
