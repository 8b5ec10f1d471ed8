# move-between-two-names

Status: fixed.

**Found by** a model that looked for siblings of [s3-move-onto-itself-deletes](s3-move-onto-itself-deletes.md).

**How it showed.** With two buckets mounted on one folder, `rclone move` from one to the other deleted the objects, and ended with success. One mount is enough, since its folder is also a bucket.

**Cause.** rclone finds an equal object at the target, and only deletes the source.

**Earlier fix, since removed.** Where there are mounts, a node notes the path of each of rclone's reads and listings as a sighting. Before rclone's delete it holds a roll call, and refuses if a connection of that session that is still open has seen the shard by another path. A run that cannot be followed is taken to last for 5 s. These sightings go only to a node that asks for them, so version 7 never gets one.

Between two remotes with the same path, rclone lists the folder twice at once, and then sends a HEAD of each object on a connection of each remote. A retry or a `bisync` has a HEAD between its listings. So a node that has seen both HEADs refuses the delete, unless the object was downloaded or copied. With rclone 1.60.1 and one endpoint, that move lost 20 of 20 before and 0 after.

To refuse every delete of a shard with two paths would stop all deletes at a mount. To show another sum at each path would make rclone copy, but fail its check of each transfer.

**Failed attempt.** A trial applied the rule for two paths to every client that has a name other than an AWS SDK's. It stopped a renamed rclone. But it also refused curl's delete at a mount after a GET by the other path, and nothing tells those two clients apart. It was not kept.

**What that left open.** The move still deletes if rclone has another `--user-agent`, or if the node that saw the other name misses the roll call. Between two remotes with the same path, it deletes if they reach different nodes (20 of 20, and 19 behind a balancer), or if the run cannot be followed. At one node it also deletes with `--no-traverse`, `--size-only` or `--ignore-times`. So does a move of one object, whose requests are those of a run that looks at an object twice and then deletes it on purpose, which must pass. That also holds with `--disable copy --no-check-dest --s3-no-head`, which gets, puts and deletes; [between two paths that is stopped](self-move-still-deletes.md). A look is kept for 10 minutes, and in a run that cannot be followed the two paths must be seen within 5 s of each other. A program that copies an object onto itself with new metadata and then deletes it is obeyed. So is s3cmd or version 1 of the AWS CLI, if its delete comes over 5 s after the copy and that connection has ended.

**Its cost.** A roll call for each of rclone's deletes at a node with mounts. A session that has one rclone open on one name cannot delete with another by the second name. Two of its rclones that list one folder within 5 s, and then ask for the same date, cannot delete that object while both run.

**Fix.** Every S3 delete puts what it removes in [the trash](../trash.md), in the same commit. The move now succeeds, as on any S3, and `readgate revert SHARD` brings the source back.

**Test.** `TestWhatAToolMovesOntoItselfIsInTheTrash` in `internal/server/httpapi`.
