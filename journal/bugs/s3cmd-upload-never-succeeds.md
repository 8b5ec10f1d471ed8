# s3cmd-upload-never-succeeds

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** s3cmd's upload got 501 for its own metadata. With `--no-preserve` it committed six times, and reported failure.

**Cause.** It takes any ETag without a hyphen for an MD5, and cannot be told not to.

**Fix.** Its metadata is dropped like rclone's. Its PutObject is answered with the MD5 as the tag, and its reads have the sum in its own metadata. It sends no name, and is known by that and by the spelling of its signature. A hyphen in everyone's tags would have changed a documented format.

**Cost.** Its `sync` finds no sum in a listing, and so copies every file. It sends no GET for an object that is gone, and so cannot clear that stale read.

**Test.** `TestS3cmdUploadsOnce` in `internal/server/httpapi`.
