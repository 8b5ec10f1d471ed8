# self-move-still-deletes

Status: fixed.

**Found by** the independent test of the fixes to access and S3's tools, by a model.

**How it showed.** These moves onto the same shard deleted it: `s3cmd mv` and version 1 of `aws s3 mv` with new metadata; a slow `rclone move --size-only` behind an HTTP proxy; and rclone's with `--disable copy --no-check-dest --s3-no-head`. A move with `--fast-list` to a parent folder by another path was refused needlessly, and so was a delete after a look by another name of the endpoint.

**Cause.** A copy onto itself with new metadata is allowed. A look that could not be followed ended 5 s later, and an upload was none. A deep listing counted for all beneath it, and every host was part of a path.

**Earlier fix, since removed.** A run of those two tools cannot delete what it has copied onto itself. The 5 s are counted back from the last look by the deleting path, and not from the delete. An upload is a look. A deep listing by another path does not count if it is of a wider folder than the run's own. A host counts only if its mount names it. [Other such moves remain](move-between-two-names.md).

**Its cost.** A roll call for each delete by s3cmd or version 1 of the AWS CLI.

**Fix.** Every S3 delete puts what it removes in [the trash](../trash.md), in the same commit. The move now succeeds, as on any S3, and `readgate revert SHARD` brings the source back.

**Test.** `TestWhatAToolMovesOntoItselfIsInTheTrash` in `internal/server/httpapi`.
