# kb1-move-behind-cut

Status: fixed.

**Found by** the simulation. The independent test of disks, by a model, then showed it on real processes, and that a kill is enough.

**How it showed.** A cluster with one replica and a small `--log-budget` gained a node whose disk stalled while it copied. The moves ended, the node was killed, and four partitions were gone:
26 of 1,500 acknowledged shards gave 503, and in some runs all did, since the log could never be cut again.

**Cause.** The log is cut without regard to an incoming node until that reports a saved copy. The node then reported the checkpoint that it had copied, which was behind the cut by then,
and called the partition whole by what it had in memory. The old holder erased its copy. After a kill the new one had a checkpoint that the log no longer reached.

**Fix.** The leader believes no report of a whole copy from a node whose saved checkpoints are behind its cut, or an earlier leader's. From the moment that it ends a move, the cut respects the new replica.

**Siblings.** With three replicas the move ended too early in the same way, though the loss then takes a second fault. The report was also wrong about bodies:
see [cut-off-ends-move-early](cut-off-ends-move-early.md) and [old-versions-not-copied](old-versions-not-copied.md).

**Cost.** While the log is over its budget, moves to a node that saves more slowly than the others wait.

**Test.** `TestAMoveWaitsUntilTheNewCopyOnDiskReachesTheLogsCut` in `internal/node`, with one replica and with three. With the check taken out, 8 and 12 moves end too early.
The report's script lost none of its 1,500 shards, with the power cut or the kill. Nor did a variant with three replicas, in which another node lost its disk as the moves ended.
