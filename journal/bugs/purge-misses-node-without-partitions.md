# purge-misses-node-without-partitions

Status: fixed.

**Found by** the independent test of large clusters, by a model.

**How it showed.** A drained node called itself clean two seconds after a purge. It then stood in for a member that was down, and was sent the log, with the secret. That stayed in its files: 4 times of 4.

**Cause.** A node waits until the log has been cut past the purge, since it may be sent those entries until then. It took the purge's index from its replicas, and with none that was 0.

**Fix.** Every node takes the index from the leader's heartbeats, which have always had a position and a committed index. So there is one rule, for members without partitions, holders and newcomers too, and no message changes.

**Test.** `TestANodeWithoutPartitionsWaitsForTheLogToBeCut` in `internal/node`.
