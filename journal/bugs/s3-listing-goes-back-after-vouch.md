# s3-listing-goes-back-after-vouch

Status: fixed.

**Found by** the independent review of the code, by a model.

**How it showed.** After a vouch that lost entries, an S3 listing gave ETag 1 for an object whose fetch gave 381531027876000.

**Cause.** Each path had to turn a stored version into the shown one by itself, and `Glance` did not. `partsRestOn` lacked the reverse step, so an edit that named the shown version of an unchanged part got `stale_read`.

**Fix.** Both convert.

**Cost.** None.

**Test.** `TestEveryAnswerShowsTheSameVersionAfterALoss` in `internal/node`.
