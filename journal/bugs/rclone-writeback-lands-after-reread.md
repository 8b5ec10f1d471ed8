# rclone-writeback-lands-after-reread

Status: fixed.

**Found by** a model that tried the product as a platform team would.

**How it showed.** Under a write cache, rclone tells its agent that a file is saved, and retries the upload for ever. One was rejected. The agent read the shard again with `rclone cat`, as the docs advised. The next retry was accepted, and erased a teammate's line.

**Cause.** Each retry is a new commit with no key, so a read that came after its content was made could forgive it.

**Fix.** An upload of rclone's is known by its session, shard, bytes and date. Once it is rejected, it cannot be applied until the run that was last refused is seen to have ended. That is the rule for [a tool's reads](../tool-runs.md), the other way round.
It is still judged, so that it is told what is stale. All nodes are told, and keep that for 30 days.

| option | why it lost |
|---|---|
| Refuse the same bytes for good. | An agent that reads again, finds its plan still right and repeats its command would fail. |
| Refuse on the rejected connection alone. | rclone's pauses grow to 5 minutes, and it closes a connection after one. |
| Make the bytes and date an idempotency key, which the log would keep. | An accept would be replayed too, so a second upload of an unchanged file would report success and do nothing. |

**Cost.** Each upload of rclone's asks the other nodes. Where its runs cannot be followed, as behind an HTTP proxy, a rejected file must be saved again.

**What is left** is [queued-upload-outlives-reread](queued-upload-outlives-reread.md).

**Tests.** `TestARejectedUploadPassesOnlyAfterItsRunHasEnded` in `internal/server/httpapi`. A real `rclone serve webdav` 1.60.1 lost the line before the fix, and kept it after.
