# backup-fails-far-under-budget

Status: fixed.

**Found by** the independent test of the operator's commands, by a model.

**How it showed.** Four shards of 1 MiB were rewritten 40 times each during a backup. It failed with `version_gone` at 160 MiB of old versions, of the 8 GiB that it was promised.

**Cause.** The allowance for a backup, 16 times `--history-budget`, was divided among the partitions like [the budget itself](history-lost-far-under-budget.md). It ended at 32 MiB in any one.

**Fix.** The allowance is compared with the node's total.

**Not done.** A hold keeps every version that was superseded after its position, though a backup reads only those that stood there. Dropping the others would leave gaps in a shard's history, on whose absence rule 12 relies.

**Cost.** During a backup a node's old versions can really take 8 GiB by default.

**Test.** `TestOneBusyShardMayUseAllOfASnapshotsAllowance` in `internal/node`. The backup in the report's script succeeded.
