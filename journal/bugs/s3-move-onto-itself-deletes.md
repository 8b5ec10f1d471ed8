# s3-move-onto-itself-deletes

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** `aws s3 mv --recursive s3://b/done s3://b/done/` deleted every object that the session had fetched, and ended with success. So did `s3cmd mv`.

**Cause.** A move is a copy and a delete. S3 refuses a copy onto itself that replaces no metadata, and tools rely on that. We accepted it.

**Fix.** A CopyObject whose source is its own shard gets 400 `InvalidRequest`, by whichever buckets and mounts the two are named. S3's user guide gives a copy onto the same key as the way to change metadata, so that passes with `REPLACE`, unless the AWS CLI says that its command is `mv`. We know S3's refusal from its users' reports, and did not run it.

rclone sends no copy in this case. That is [another bug](move-between-two-names.md).

**Cost.** A program that made a new version by a copy onto itself must add `REPLACE`.

**Test.** `TestACopyOntoItsSourceIsRefused` in `internal/server/httpapi`.
