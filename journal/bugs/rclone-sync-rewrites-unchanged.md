# rclone-sync-rewrites-unchanged

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** Each `rclone sync` made a new version of every unchanged file, which rejected its readers. In a new session it failed with `UnreadTarget`.

**Cause.** No `mtime` is kept, so a file's never agrees with its object's. The sums do, so rclone sets the time by a copy onto itself, and that was a commit.

**Fix.** That copy is served as a HEAD, and answered as done. It gets 412 if its type is not the object's. The run still counts as one that writes, so its listing clears no stale one. Other clients' copies stay commits, since they may want a new type or version.

**Cost.** rclone still sends the request for each file in each run. Under another `--user-agent` it needs `--no-update-modtime`.

**Test.** `TestRcloneLeavesAnUnchangedObjectAlone` in `internal/server/httpapi`.
