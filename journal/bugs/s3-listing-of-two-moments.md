# s3-listing-of-two-moments

Status: fixed.

**Found by** the independent check of the promises, by a model.

**How it showed.** Agents moved two shards among the names of one folder, each move in one commit. An S3 listing of that folder sometimes had one object, a state that never existed. No stale commit was accepted, since that listing was stale too.

**Cause.** The names were those at the listing's position, but each object was then described as of a later one. An object that had been deleted in between was left out, and one that had been created was not added.

**Fix.** The objects are described as of the listing's position, and those versions are recorded as read, in the way that a search's are.

**Test.** `TestS3ListingShowsOneMoment` in `internal/server/httpapi`.
