# s3-date-made-up

Status: fixed.

**Found by** the independent test of upgrades and backups, by a model, as a lead.

**How it showed.** Three nodes kept one copy of each partition, and the two that did not lead were paused. HEADs of 24 cached objects all got 200, and 17 had a wrong `Last-Modified`.
A tool that compares dates, such as `rclone move --update`, could take such a target for newer and skip its copy. A later test lost 8 of 8 files that way.

**Cause.** A node can serve content from its cache, but asks a replica for the date. If none could tell, `Gateway.Written` returned the present.

**Fix.** The request gets 503, as a listing already did. Its read counts and does not help, like that of a 412. In the same run those 17 got 503, and their own dates once the nodes were back.

**Siblings.** `If-Unmodified-Since` used the same date. The answer to CopyObject still gives the present, for a version that it has just made.

**Limits.** If the fault outlasts its retries, [rclone makes up the same date itself](rclone-dates-a-503-itself.md). That loss is open.

**Cost.** By S3, a cached object cannot be read while none of its replicas answers.

**Test.** `TestS3MakesUpNoDateForAnObject` in `internal/server/httpapi`, which failed before.
