# rclone-dates-drift

Status: fixed.

**Found by** the second independent test of the fixes to S3's tools, by a model.

**How it showed.** One commit wrote ten shards with the same last name. After local edits, `rclone bisync` saw conflicts where there were none, and replaced each edited shard by two with other names. A second `copy --immutable` of the unchanged tree failed.

**Cause.** `910c02ac` lowered the dates of such shards by the order of a run's HEADs, so they differed between runs.

**Fix.** That mechanism is gone, with its roll call on each HEAD. A version's date comes only from its commit's time and its content.

**Cost.** It was a failed attempt at [rclone-update-drops-twin](rclone-update-drops-twin.md), which says what `--update` does without it.

**Test.** `TestAVersionsDateNeverChanges` in `internal/server/httpapi`.
