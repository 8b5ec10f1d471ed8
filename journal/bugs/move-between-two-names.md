# move-between-two-names

Status: partly fixed.

**Found by** a model that looked for siblings of [s3-move-onto-itself-deletes](s3-move-onto-itself-deletes.md).

**How it showed.** With two buckets mounted on one folder, `rclone move` from one to the other deleted the objects, and ended with success. One mount is enough, since its folder is also a bucket.

**Cause.** rclone finds an equal object at the target, and only deletes the source.

**Fix.** Where there are mounts, a node notes the path of each of rclone's reads and listings as a sighting. Before rclone's delete it holds a roll call, and refuses if a connection of that session that is still open has seen the shard by another path. A run that cannot be followed is taken to last for 5 s. These sightings go only to a node that asks for them, so version 7 never gets one.

To refuse every delete of a shard with two paths would stop all deletes at a mount. To show another sum at each path would make rclone copy, but fail its check of each transfer.

**What is open.** The move still deletes if rclone has another `--user-agent`, or if the node that saw the other name misses the roll call. Nor is a move stopped between two remotes that have the same endpoint and path. Its requests are those of a run that looks at an object twice and then deletes it on purpose, which must pass. That also holds with `--disable copy --no-check-dest --s3-no-head`, which gets, puts and deletes; [between two paths that is stopped](self-move-still-deletes.md). A look is kept for 10 minutes, and in a run that cannot be followed the two paths must be seen within 5 s of each other. A program that copies an object onto itself with new metadata and then deletes it is obeyed. So is s3cmd or version 1 of the AWS CLI, if its delete comes over 5 s after the copy and that connection has ended.

**Cost.** A roll call for each of rclone's deletes at a node with mounts. A session that has one rclone open on one name cannot delete with another by the second name.

**Test.** `TestRcloneDoesNotMoveAShardOntoItself` and `TestRclonesLookAtOneNodeStopsItsDeleteAtAnother` in `internal/server/httpapi`. `TestAnRcloneWithAnotherNameMovesAShardOntoItself` is expected to fail.
