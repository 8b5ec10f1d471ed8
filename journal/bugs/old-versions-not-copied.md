# old-versions-not-copied

Status: fixed.

**Found by** the independent test of replicas, by a model.

**How it showed.** After three nodes had grown to nine, 40 to 75% of the old versions that `history` listed gave `version_gone`. After each disk had been replaced in turn, all did. The content of a deleted shard was gone for good.

**Cause.** A copy brought every version's record, but only the bodies of current versions counted as missing. A missing body was even forgotten once it was superseded.

**Fix.** The body of every kept version counts as missing, until it arrives or is trimmed. Moves and `/readyz` wait for those like any other. Current versions are fetched first.

Each node trims by its own budget, so the peers may have dropped a version that this one keeps. It stops asking for an old version once every replica that is up has said that it lacks it.
Waiting for those that are down too would keep a dead node's partitions from ever being rebuilt. A timeout is never taken for such an answer.

**The option that lost.** Dropping the uncopied versions, and saying that moves cost history, would have left `revert` and backups at the mercy of every rebalancing.

**Siblings.** [backup-fails-across-moves](backup-fails-across-moves.md) had this cause. So did a node that was down while a shard was written twice: it never fetched the first body.

**Cost.** A move, a rebuild or a restart fetches up to `--history-budget` more before it is complete. A start also reads one record for each old chain of versions.
Versions whose bodies were lost before this fix are still listed until they are trimmed.

**Test.** `TestOldVersionsGoWithTheirPartition` in `internal/node`, for a move and for new disks, failed before. `TestAnOldVersionThatThePeersHaveTrimmedKeepsNoNodeWaiting` has the limit. The report's script read 200 of 200.
