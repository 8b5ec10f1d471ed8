# rclone-cannot-delete-twin

Status: fixed.

**Found by** the independent test of the refusal of rclone's skipped moves, by a model.

**How it showed.** One commit wrote shards with the same names and other contents in two folders. An `rclone rcd` listed both, and then got 400 for its delete of one. `rclone sync a b --max-age 1h --max-size 10B`, whose filter left out the sources, could not delete their targets at any try. Nothing is lost.

**Cause.** The fix of [rclone-update-drops-twin](rclone-update-drops-twin.md) refuses a delete that follows a listing and the HEADs of two such shards, with no copy. These runs send the same requests as that move.

**Attempts.** None has been built. rclone applies its filters by itself, so a node cannot see why it deletes. A shorter memory of HEADs would let `rcd` through, but also a slow move, which would lose its source.

**The way through, then.** The refusal says to end the session's other rclones and run `rclone deletefile`. With rclone 1.60.1 that deleted the objects in both cases.

**Fix.** No delete is refused for looking like a move any more, since [the trash](../trash.md) keeps what it removes.

**Test.** `TestRcloneDeletesATwinThatItHasOnlyFiltered` in `internal/server/httpapi`.
