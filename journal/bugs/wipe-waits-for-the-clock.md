# wipe-waits-for-the-clock

Status: fixed.

**Found by** seed 8 of the simulation.

**How it shows.** A node's clock is set back, and a shard is then purged. The node says that it may still have purged content, and does have it, until its clock has caught up.

**Cause.** Pebble rewrites a file of values only once that has reached a least age, which was 0. A file from before the jump has a negative age.

**Fix.** The least age is the lowest that there is.

**Test.** `TestAWipeEndsThoughTheClockHasGoneBack` in `internal/storage/pebbledb` failed before.
