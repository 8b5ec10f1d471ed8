# rclone-dates-a-503-itself

Status: open.

**Found by** the independent test of the fixes to the commands and to S3's dates, by a model.

**How it showed.** `rclone move --update`, of version 1.60, deleted newer local files uncopied and exited 0. When its node was killed behind a TCP relay, it lost 4 of 8, and 3 at `d6ae0848`. With the replicas paused it lost none in 200 s, but 2 of 8 with `--low-level-retries 2`. With no relay, 12 kills lost nothing.

**Cause.** Once its retries of a HEAD have failed, rclone takes the present for the target's date, and so skips the copy.

**Why it is open.** The failed HEAD may reach no node, and rclone deletes a local file without asking one. So a node has nothing to refuse. Answering with a very old date in place of 503 was not tried: it is a [wrong answer](s3-date-made-up.md), and does not help when the node is down.

**Test.** `TestRcloneKeepsAFileWhoseTargetItCouldNotDate` in `internal/server/httpapi` runs rclone behind a relay that fails its HEADs. It is marked as expected to fail.
