# rclone-update-asks-target-first

Status: partly fixed.

**Found by** the second independent test of the fixes to S3's tools, by a model.

**How it showed.** `rclone move --update` with `--no-traverse` or `--max-age`, between shards of one commit, deleted 20 of 20 sources uncopied, and ended with success.

**Cause.** `910c02ac` showed the second of two such shards as the older, since rclone usually asks for the source's date first. With those flags it asks for the target's first.

**Fix.** That mechanism is gone, with its roll call on each HEAD. A version's date comes only from its commit's time and its content.

**What is open.** Those flags now make no difference: 9 of 20 are dropped with or without them, by [rclone-update-drops-twin](rclone-update-drops-twin.md). That record has the failed attempts.

**Test.** `TestAVersionsDateNeverChanges` in `internal/server/httpapi`. `TestRcloneUpdatesWithoutListingTheTarget` is expected to fail.
