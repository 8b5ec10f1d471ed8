# rclone-sync-skips-renamed-twin

Status: fixed.

**Found by** the second independent test of the fixes to S3's tools, by a model.

**How it showed.** A tree was downloaded twice, files were renamed over others of the same size and last name, and `rclone sync` sent it back. For 4 of 200 files it deleted the old name, never wrote the new one, and ended with success.

**Cause.** `910c02ac` gave the shards of one commit consecutive dates, in the order of a run's HEADs. A local file kept one of those, and the next run gave it to another content.

**Fix.** That mechanism is gone, with its roll call on each HEAD. A version's date comes only from its commit's time and its content.

**Cost.** It was a failed attempt at [rclone-update-drops-twin](rclone-update-drops-twin.md), which says what `--update` does without it.

**Test.** `TestAVersionsDateNeverChanges` in `internal/server/httpapi`.
