# restart-drops-backups-hold

Status: fixed.

**Found by** the independent test of the fixes to moves and budgets, by a model.

**How it showed.** During a backup, about one restart in four cut a node's history down to `--history-budget`. Once all of a partition's replicas had done so, the backup failed with `version_gone`, far under its allowance.

**Cause.** A backup's hold is only in memory, and is renewed twice a second. Since [history is trimmed for the whole node at once](history-lost-far-under-budget.md), the first trim after a start could come before the first renewal, and take everything.

**Fix.** A node that has not applied any of the log for 5 s, or not since its start, takes every position to be held. It goes on doing so for the 10 s of a lease once it is back.

**Siblings.** The hold also lapsed on a node that was cut off or paused for over 10 s. Not trimming just after a start, as the report suggested, would have left that.

**Cost.** For 10 s after a start or an outage, old versions may take as much as during a backup.

**Test.** `TestANodeThatWasAwayKeepsWhatASnapshotHolds` in `internal/node`, for a restart and for a cut. Both failed before.
