# endpoint-label-taken-for-bucket

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** Under `--allowed-hosts gate.example`, a path-style put to the endpoint `s3.gate.example` made the shard `s3/team/plan`.

**Cause.** Anything before a listed name was a bucket.

**Fix.** A label that is too short for a bucket gets 400, and so do two labels. See [bucket-in-host-ignored](bucket-in-host-ignored.md).

**Cost.** An endpoint such as `api.gate.example` must still be listed itself, since its requests are those for a bucket `api`. A flag of its own for buckets in hosts would leave the same doubt wherever it was set.

**Test.** `TestNoBucketIsGuessed` in `internal/server/httpapi`.
