# ready-before-its-checkpoint

Status: fixed.

**Found by** `TestALostDiskAndAKillOfAll`, with two nodes, in [a run of all tests on a starved machine](../ci-on-eight-cores.md), by a model.

**How it showed.** One node came back on an old disk, and `/readyz` passed. Both nodes were then killed, and the other lost its disk. Both said `partitions_lost`, for 99 of 256 partitions. That is acknowledged data, lost for good.

**Cause.** The log had been cut on the word of checkpoints that the old disk did not have. Its node applied what its own log still held, and so was up to date without copying anything. It then cut its log as the others had.
Until its next checkpoint, those partitions were only in its memory: the log no longer reached the checkpoints on its disk. Readiness asked only whether a partition had some checkpoint.

The window is one cycle of checkpoints, or up to 10 s, after the node has caught up. So the test could fail by chance on any machine.

**Fix.** A partition whose checkpoint the cut has passed counts as lacking, so its node says `catching_up` until it has saved again.

**Siblings.** That also covers a node which an overlong log has been cut past while it ran, and a copy that took so long that the cut passed it. The leader already asks the same of a newcomer before it ends a move (`BehindCut`).
A cluster that still speaks version 8 is not told the cut, and keeps the bug.

**Cost.** Such a node is ready up to two cycles later. It serves meanwhile. We did not hurry the checkpoint, since a node that lags just ahead of the cut would then do little else.

**Test.** `TestANodeIsReadyOnlyOnceTheLogReachesItsCheckpoints` in `internal/node`. Before the fix it lost partitions with two nodes, at three of five ages of the disk. The plant is `passed-checkpoint-counts`.
