# downloads-fill-memory

Status: fixed.

**Found by** the independent test of the refusal of rclone's skipped moves, by a model.

**How it showed.** 32 sessions downloaded 1,000 objects again and again under rclone's name, and the node's memory grew with each download. No release had the bug.

**Cause.** The fix of [rclone-update-drops-twin](rclone-update-drops-twin.md) kept a sighting for each GET: up to 256 for each of 65,536 tags. Each held its connection in memory, even once that had ended.

**Fix.** A tag keeps 2 downloads or 4 listings: the earliest whose connections are open, and the latest. The two sorts have a map each, so they push out no other sighting. They and the shown dates refer to connections weakly. What nodes send has the same form. After 1.1 to 1.2 million downloads a node had 824 MiB before, 218 MiB after, and 177 MiB at `338a78ff`, which has no such sightings. After 0.3 million, each by another pair of session and object, it had 185 MiB against 172 MiB at `338a78ff`.

**Cost.** A download or listing by rclone asks the kernel about its tag's earlier connections. One that was not kept no longer counts, once those that were kept have lost their connections. At a node with mounts, the looks of [move-between-two-names](move-between-two-names.md) still have the wider bound, and hold their connections.

**Test.** `TestUsesAreFewAndPushOutNothingElse` in `internal/core/arrival`.
