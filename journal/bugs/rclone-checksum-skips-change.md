# rclone-checksum-skips-change

Status: fixed.

**Found by** the independent test of the front ends, by a model.

**How it showed.** `rclone sync --checksum` skipped a file whose text had changed and whose size had not, and ended with success. `move` then deleted the only copy of the edit.

**Cause.** The ETag is no MD5. With no hash for an object, rclone compares only sizes.

**Fix.** rclone gets `X-Amz-Meta-Md5chksum`, where it keeps the sums of its own large uploads. So does every HeadObject, since `--user-agent` can hide rclone.

**Cost.** An MD5 of the content for each HeadObject, and for each of rclone's gets. It is not stored, so there is no new format.

**Test.** `TestRclonesChecksumSeesAnEditOfTheSameSize` in `internal/server/httpapi`.
