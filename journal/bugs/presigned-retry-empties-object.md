# presigned-retry-empties-object

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** A Node client piped a stream to a presigned URL, got 503, and sent the used stream again. The object was emptied, with 200.

**Cause.** S3's upload had only one of the three tests for [a used stream](spent-stream-empties-shard.md).

**Fix.** Both protocols share them. An S3 upload whose head has a digest is exempt, since that proves that it is meant to be empty.

**Cost.** An empty PUT to a presigned URL by axios or plain `node:http` needs a `Content-MD5`.

**Test.** `TestAnS3RetryWhoseStreamIsSpentEmptiesNothing` in `internal/server/httpapi`.
