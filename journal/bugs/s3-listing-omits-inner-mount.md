# s3-listing-omits-inner-mount

Status: fixed.

**Found by** the independent test of the front ends, by a model.

**How it showed.** With `/team` and `/team/claims` mounted on different folders, a listing of the bucket left out the claims, and never went stale for them. A GET of `/team/` by plain HTTP did the same.

**Cause.** A listing took one place by its prefix, and an object its place by its whole key.

**Fix.** With the delimiter, the inner mount is shown as a subfolder. That is true for ever, and says nothing of what is in it, so it needs no record. Any listing that would have to show the inner objects gets 400, which says what to list.

We thought of merging the folders. But a page that is cut to its length would be recorded as reaching over names that it never showed, and would replace a stale listing.
To refuse every listing would leave a client of S3 no way to replace a stale one of the outer folder.

**Cost.** Such a bucket is walked one folder at a time. A page can exceed a `MaxKeys` that is no more than the number of its inner mounts.

**Test.** `TestAListingLeavesOutNoInnerMount` in `internal/server/httpapi`.
