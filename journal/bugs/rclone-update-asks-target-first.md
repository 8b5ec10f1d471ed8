# rclone-update-asks-target-first

Status: fixed.

**Found by** the second independent test of the fixes to S3's tools, by a model.

**How it showed.** `rclone move --update` with `--no-traverse` or `--max-age`, between shards of one commit, deleted 20 of 20 sources uncopied, and ended with success.

**Cause.** `910c02ac` showed the second of two such shards as the older, since rclone usually asks for the source's date first. With those flags it asks for the target's first.

**Earlier fix, since removed.** That mechanism is gone, with its roll call on each HEAD. A version's date comes only from its commit's time and its content. The delete of a skipped source [is refused](rclone-update-drops-twin.md), whichever date was asked for first. With either flag, a move at one node lost 0 of 20. With `--no-traverse --files-from` it lists nothing, and is not refused.

**What that left open.** Those flags now make no difference: with or without them, about half are dropped in the cases that [rclone-update-drops-twin](rclone-update-drops-twin.md) leaves open. That record has the failed attempts.

**Fix.** Every S3 delete puts what it removes in [the trash](../trash.md), in the same commit. The move now succeeds, as on any S3, and `readgate revert SHARD` brings the source back.

**Test.** `TestWhatRclonesUpdateSkipsIsInTheTrash` in `internal/server/httpapi`.
