# s3-listing-goes-back-after-vouch

Status: fixed.

**Found by** the independent review of the code, by a model.

**How it showed.** After a vouch that lost entries, an S3 listing gave ETag 1 for an object whose fetch gave 381531027876000.

**Cause.** Each path had to turn a stored version into the shown one by itself, and `Glance` did not. `partsRestOn` lacked the reverse step, so an edit that named the shown version of an unchanged part got `stale_read`.

**Fix.** Both convert. And a version that agents are told now has a type of its own, `Shown`, which documents, listings, matches, rejections and a session's reads carry out of the gateway.
Every header and field of an answer that holds a shard's version takes only that type, so the compiler finds a path that does not convert. The change found no further one.
A version that an agent names stays a `Position`, since an operator's may be either.

**Cost.** A rejection's list of stale reads is copied once.

**Test.** `TestEveryAnswerShowsTheSameVersionAfterALoss` in `internal/node`.
