# js-presigned-put-refused

Status: fixed.

**Found by** the independent test of the front ends, by a model.

**How it showed.** A PUT to a URL that the JavaScript SDK presigned on its defaults got 501.

**Cause.** The SDK puts `x-amz-sdk-checksum-algorithm` in the query, with the checksum of no body. Neither was known.

**Fix.** PutObject takes them. A checksum in the query is checked, unless it is that of no body.

**Cost.** A URL that was presigned for an empty body takes any.

**Test.** `TestAPutTakesAChecksumInItsQuery` in `internal/server/httpapi`.
