# rclone-deletes-dealt-list

Status: fixed.

**Found by** the independent test of clients, by a model.

**How it showed.** An agent uploaded a list with an offer's mark by rclone. The mark was taken out, rclone found another size, and it deleted the whole list.

**Cause.** Marks were kept from rclone's downloads, but nothing covered its uploads.

**Fix.** An `Exact` write is stored as it is or not at all. With a mark it gets 422, which says what to write in its place.

**Siblings.** A receipt's line in rclone's upload was stored. It now gets 400.

**Test.** `TestRclonesUploadIsStoredAsItIsOrNotAtAll` and `TestRealRcloneNeitherMergesNorDeletesADeclaredShard` in `internal/server/httpapi`.
