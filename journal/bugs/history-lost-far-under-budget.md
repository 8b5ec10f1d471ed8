# history-lost-far-under-budget

Status: fixed.

**Found by** the independent test of the operator's commands, by a model.

**How it showed.** With default settings, `rm` of a shard of 3 MiB could not be reverted 30 s later, though the node kept no history at all.

**Cause.** Each partition was trimmed to a 256th of `--history-budget`, which is 2 MiB.

**Fix.** Nothing is trimmed until the node's total is over the budget. Then the partitions' lists of superseded versions are merged by position, and the oldest go first (`internal/replica/trim.go`).
Each partition still loses only its oldest, so its versions have no gaps, and it knows the position before which it can serve no snapshot.

**Limit.** Only what a checkpoint has saved can be dropped. If the writes of ten seconds exceed the whole budget, the order among those is approximate.

**Cost.** A node now really keeps up to `--history-budget`, where uneven writes used to leave most of it free. One busy shard can push out the older versions of all others on its nodes, and not just of its partition.

**Test.** `TestOldVersionsGoOnlyPastTheNodesBudgetAndOldestFirst` in `internal/node`. The report's script reverted its shard.
