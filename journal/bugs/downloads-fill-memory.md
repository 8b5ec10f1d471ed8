# downloads-fill-memory

Status: fixed.

**Found by** the independent test of the refusal of rclone's skipped moves, by a model.

**How it showed.** 32 sessions downloaded 1,000 objects again and again under rclone's name, and the node's memory grew with each download. No release had the bug.

**Cause.** The fix of [rclone-update-drops-twin](rclone-update-drops-twin.md) kept a sighting for each GET: up to 256 for each of 65,536 tags. Each held its connection in memory, even once that had ended.

**Earlier fix, since removed.** A tag keeps 2 downloads or 16 listings: the earliest whose connections are open, and the latest. A connection has two at most, since its pages could [push out the listing of a move](listing-of-move-pushed-out.md). The figures here were measured with a bound of 4 listings. The two sorts have a map each, so they push out no other sighting. They and the shown dates refer to connections weakly. What nodes send has the same form. After 1.1 to 1.2 million downloads a node had 824 MiB before, 218 MiB after, and 177 MiB at `338a78ff`, which has no such sightings. After 0.3 million, each by another pair of session and object, it had 185 MiB against 172 MiB at `338a78ff`.

**Its cost.** A download or listing by rclone asks the kernel about its tag's earlier connections. One that was not kept no longer counts, once those that were kept have lost their connections.

**What that left open.** At a node with any mount, `noteLook` in `internal/server/httpapi` enters a sighting for each of rclone's reads, listings and uploads, for [move-between-two-names](move-between-two-names.md).
Those still have the wider bound and hold their connections, and `--memory` does not count them. `d6ae0848` has no such sightings, so this is new since then.
No fix has been tried. These sightings stop a move from deleting the only copy, so a narrower bound must keep a look by each path.

The table gives a node's anonymous resident memory 15 s after the load above, with `--memory 512MiB` and three nodes on one busy machine. Each cell is one run. A program sent the requests under rclone's name.

| build | 50 downloads on each connection, 714,000 to 773,000 in all | one on each, 270,000 to 323,000 in all |
|---|---|---|
| `84504ec3` with a mount | 427 MiB | 700 MiB |
| `84504ec3` with none | 130 MiB | 137 MiB |
| `d6ae0848` with a mount | 104 MiB | 113 MiB |

`TestANodeWithMountsKeepsFewOfRclonesDownloads` in `internal/server/httpapi` counts the sightings, and is marked as expected to fail.

**Fix.** Nodes keep nothing of rclone's reads and listings any more, since [the trash](../trash.md) has made its deletes safe. The code that kept them is gone, and so is its test.
