# listing-of-move-pushed-out

Status: fixed.

**Found by** the independent test of the fixes to the commands and to S3's dates, by a model.

**How it showed.** `rclone move --update` deleted 8 of 20 [twins](rclone-update-drops-twin.md) uncopied, in 3 of 3 runs. Another rclone of its session paged through the source folder, and ended first.

**Cause.** A node kept a folder's three earliest listings and the latest. The other's pages replaced the move's listing, so its deletes were not refused.

**Earlier fix, since removed.** A node keeps 16, and only the first and last of each connection. Then 0 of 3 runs lost a source.

**Its cost.** A folder's listings can take four times the room. Memory was not measured again.

**What that left open.** Eight other open connections of the session that each list the folder twice can still do it. With no bound, listings would [fill memory](downloads-fill-memory.md).

**Fix.** Every S3 delete puts what it removes in [the trash](../trash.md), in the same commit. The move now succeeds, as on any S3, and `readgate revert SHARD` brings the source back.

**Test.** `TestWhatRclonesUpdateSkipsIsInTheTrash` in `internal/server/httpapi`.
