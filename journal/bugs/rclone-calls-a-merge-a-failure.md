# rclone-calls-a-merge-a-failure

Status: fixed.

**Found by** the independent reading of the code, by a model.

**How it showed.** rclone's upload was merged. It then found another size than its file's, reported that nothing was written, and tried a DELETE. A repeated spend was made twice, and in observe mode the log was deleted.

**Cause.** Every whole PUT could be merged, though rclone checks the stored object against its file.

**Fix.** The S3 front says in one place which differences a client can bear. An upload that may be rclone's is `Exact`, and is judged by its version.

**Tried, or not built.** Answering rclone's next HEAD with the size and sum of what it sent would have kept the merges. But that is a false answer, it needs state on a connection, and rclone's next `sync` would upload the file again.

**Cost.** rclone loses its races for a declared shard, which has no turns.

**Test.** `TestRclonesUploadIsStoredAsItIsOrNotAtAll` and `TestRealRcloneNeitherMergesNorDeletesADeclaredShard` in `internal/server/httpapi`.
