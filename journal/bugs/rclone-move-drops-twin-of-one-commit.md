# rclone-move-drops-twin-of-one-commit

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** rclone took two shards of one commit and one size for the same. `sync` skipped the copy, and `move` also deleted the source.

**Cause.** Both had the commit's time as their `mtime`, and with equal sizes and times rclone compares no sums. Under another `--user-agent` it got no `mtime`, so the same second was enough.

**Fix.** The digits below a millisecond come from the content's MD5, and every HeadObject has the `mtime`. A program may send that metadata back with an upload, so one that has the sum too is not taken for rclone's.

More digits would put versions out of order for `--update`. A time that differs in each answer would make every object look changed to a cache. These digits alone [broke `--update`](rclone-update-drops-twin.md).

**Cost.** Two contents of one size and one millisecond still have one time once in a million. rclone's `--checksum` does not depend on times.

`aws s3 sync` reads only a listing, and skips an object of the same size unless it is newer than its target. No two dates are each later than the other, so nothing that we could show makes it copy in both directions. That is [open](aws-sync-skips-twin.md). Its `mv` always copies.

**Test.** `TestRcloneTellsTheShardsOfOneCommitApart` in `internal/server/httpapi`.
