# two-replicas-never-mended

Status: fixed.

**Found by** the independent test of disks and moves, by a model.

**How it showed.** With five nodes and two replicas, a dead node kept its 102 partitions for ever. Large writes to them failed, and `cluster remove` never returned.

**Cause.** Placement started a move only with a live majority of the partition's replicas. A copy only has to meet every majority, and half of an even number does.

**Fix.** It mends once half are live. That also covers four replicas with two down.

**Attempts.** Our first test passed without the fix. It removed the node within 2 s of its loss, while that still counted as live.

**What is left.** Two replicas also mean two members, and both are needed. A lost member's host has to be replaced under its number, as the docs say.

**Cost.** None.

**Test.** `TestWithTwoReplicasALostNodeIsRebuiltAndRemoved` in `internal/node`.
