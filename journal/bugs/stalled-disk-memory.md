# stalled-disk-memory

Status: fixed.

**Found by** the independent test of overload and limits, by a model.

**How it showed.** With `--memory 256MiB` and its syncs held, a follower grew by 1.1 MB for each MB that agents wrote, to 609 MiB and with no end in sight.

**Cause.** Replicas apply the log in memory, and checkpoints empty that. The checkpoints were stuck in a flush. The node's own log had stopped at its bound, but its replicas then followed a peer's, and never waited for the checkpoints.

**Fix.** The replicas stop following the log while the events since the round of checkpoints began could take all of the store's memory. The node then lags, and asks its peers as any laggard does.

**Siblings.** The log's unwritten entries and the blobs that wait for the disk already had bounds.

**Cost.** A node whose flush outlasts four rounds' worth of events now falls behind, where it used to exceed its budget.

**Test.** `TestANodeWhoseDiskStallsAppliesNoMoreThanItsMemoryHolds` in `internal/node`, which failed before. The report's script passes.
