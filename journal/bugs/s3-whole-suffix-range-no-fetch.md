# s3-whole-suffix-range-no-fetch

Status: fixed.

**Found by** the independent test of the front ends, by a model.

**How it showed.** `Range: bytes=-4096` gave all of a short object, and a write of it then got `UnreadTarget`.

**Cause.** S3 used the plain API's test, by which any range that does not start at 0 is like a HEAD.

**Fix.** A suffix range is a fetch, which is withheld like any other if it leaves out a byte. A range that S3 ignores stays like a HEAD.

**Cost.** None.

**Test.** `TestASuffixRangeOfEveryByteIsAFetch` in `internal/server/httpapi`.
