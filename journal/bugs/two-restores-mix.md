# two-restores-mix

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A restore stalled, and was run again for a later moment. The first run's batch arrived after the second had read back. The cluster opened with the earlier content, and a revoked token worked.

**Cause.** All moments of a place have one ID, and only the last step named its run. The read-back leaves out the table of tokens, the keys and the retired epochs.

**Fix.** Each batch names its run's floor. Its commit is refused once the floor has risen, by the rules' version as for any step of a restore, so nothing can come between.
The other order mixed too: a later moment's keys, retirements and tokens stayed under a run for an earlier one. So a run first stores its position in a system shard, and an earlier one is then refused.
A run for another moment always raises the floor, even if its host's clock is behind the first's.

**Cost.** One read of a system shard for each batch.

**Test.** `TestARunOfARestoreLoadsNothingOnceAnotherHasBegun` and `TestARestoreToAnEarlierMomentIsRefusedOnceALaterOneHasLoadedAnything` in `internal/cli/transfer` failed before.
