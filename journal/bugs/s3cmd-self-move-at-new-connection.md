# s3cmd-self-move-at-new-connection

Status: fixed.

**Found by** the second independent test of the fixes to S3's tools, by a model.

**How it showed.** `s3cmd mv -r` of a folder onto itself, with new metadata, deleted 4 of 900 objects.

**Cause.** s3cmd renews its connection after 800 requests. If that fell between a copy and its delete, [the guard](self-move-still-deletes.md) took the run for ended.

**Earlier fix, since removed.** A copy onto itself counts for 5 s at least, whatever becomes of its connection. A delete that comes later than that on a new connection [is obeyed](move-between-two-names.md), as another command's must be.

**Its cost.** After s3cmd or version 1 of the AWS CLI has changed an object's metadata, that session must wait 5 s before it deletes the object with one of them.

**Fix.** Every S3 delete puts what it removes in [the trash](../trash.md), in the same commit. The move now succeeds, as on any S3, and `readgate revert SHARD` brings the source back.

**Test.** `TestWhatAToolMovesOntoItselfIsInTheTrash` in `internal/server/httpapi`.
