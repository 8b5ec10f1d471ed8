# A prompt `give-up-bundles` erases a partition's last durable copy

Status: fixed.

**Found by** the independent test of the fixes to give-ups, by a model.

**How it showed.** A node replayed the log from an old checkpoint up to a lost bundle, and the bundles were given up 4 s later. Every node exited and was started again, as documented. A quarter to a half of all partitions were gone for good.

**Cause.** There were two halves.

1. A replica counted as stopped before it had saved the stop, and the log was cut past its checkpoint. That was first filed as crash-at-give-up-loses-partitions; the documented exit is as good as a crash. By its source, `d6ae0848` has this half too. It was not run.
2. Since `7f9159cd`, a node erased its replicas that were past the give-up at once, on the leader's earlier word that another was left. In `d6ae0848` it stops with its directory intact.

Reading the code showed two more ways for the cut to pass a replica that had saved its stop. The leader cut the log for a further replica that was down, and so could not be copied. And after the give-up it still went by reports of checkpoints that had been given up.

**Fix.** Beside that of the first half:

- A stopped replica counts only as far as a live one has saved.
- From a give-up on, the cut does not move until it can reach the quarantine's entry.
- A replica that is past a give-up is set aside: only the key of its checkpoint changes, so that it is not loaded again. Its records go once a peer has pinned a checkpoint for it to copy, or the map has moved the partition away, as for a replica behind the cut.

**The option that lost.** The node could stop for good unless a peer confirmed that it had a copy. But all nodes exit at about that time, so most members could be lost again, as in [give-up-empties-most-members](give-up-empties-most-members.md).

**Cost.** The log is kept until the first checkpoints after the quarantine. If the only replica that stopped in time loses its disk before it has been copied, the partition needs a backup: the records that were set aside include given-up commits, and no command serves them.

**Test.** `TestAReplicaPastAGiveUpStaysOnDiskButOutOfService` in `internal/replica`, and `TestTheLogIsNotCutPastAStoppedReplicaForOnesThatAreDown` and `TestTheLogIsNotCutForCheckpointsThatWereGivenUp` in `internal/consensus`. Each fails without its part of the fix.
