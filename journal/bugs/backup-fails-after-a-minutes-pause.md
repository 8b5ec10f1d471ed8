# backup-fails-after-a-minutes-pause

Status: fixed.

**Found by** the independent test of the fixes to the operator's tools and the proxies, by a model.

**How it showed.** The node that a backup talked to was paused for 65 s. The command waited, as it does for two minutes, and then failed with "the archive is cut short".

**Cause.** [backup-fails-if-own-node-pauses](backup-fails-if-own-node-pauses.md) lengthened the hold. But two of the node's own timers ran out during its pause: that for a client to take an answer, and that for one step of a snapshot.

**Fix.** An operator has at least 2.5 minutes to take an answer. A step has two tries of 55 s, so a pause uses up only one.

**What lost.** One try of over two minutes is simpler. But if the cluster were lost, the command would give up first, and blame its node.

**Siblings.** `export` uses the same code.

**Cost.** A backup of a cluster that has lost its majority fails after 110 s, where it was 60.

**Tests.** `TestAnOperatorsDownloadOutlastsAPause` in `internal/server/httpapi`, and `TestASnapshotOutlastsItsNodesAbsence` in `internal/node`. Both failed before.
