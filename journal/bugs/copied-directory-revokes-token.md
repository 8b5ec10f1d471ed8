# copied-directory-revokes-token

Status: fixed.

**Found by** the independent test of the fixes to access and S3 tools, by a model.

**How it showed.** A node was down while a token for metrics was issued. In an outage it started from a directory that had been moved with `cp -r`. Its peer then answered that token with 401.

**Cause.** A node without a quorum refuses a token that is [missing from a peer's later table](revoked-token-watches-outage.md). Which was later went by the modification time of `tokens.json`.

**Fix.** At version 8 each table has an edition in it, and the nodes compare those. It is above the position of the table before, so it also grows across a loss of the log's end. No clock has a part.

**Siblings.** Such a copy also renewed the two hours for which a saved table is trusted. At version 8 the table's time is now written in `tokens.json.time` too, and the earlier of the two counts. Without that file, as before `finalize`, the modification time still counts alone.

**Cost.** About 20 bytes in the table, and one small write a minute, which is not synced.

**Tests.** `TestTheTimesOfFilesDoNotSayWhichTableIsLater` and `TestCopyingATablesFileDoesNotRenewTheTrustInIt` in `internal/server/access`. Both failed before.
