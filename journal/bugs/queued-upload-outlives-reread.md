# queued-upload-outlives-reread

Status: open.

**Found by** the model that fixed [rclone-writeback-lands-after-reread](rclone-writeback-lands-after-reread.md), by reasoning.

**How it shows.** An agent saves a stale file in rclone's write cache, and reads the shard by another command before the first upload, which comes 5 s later. If that read replaces the stale one, as it does after a rejection, the upload is accepted.
So is the retry of a rejected one, if every node has restarted since its last try, or if its rclone was stopped within 750 ms of an answer and is started again on the same cache.

**Cause.** Until it is rejected, such an upload is just what `rclone copyto` sends for a file that was written before the read, and that must pass. Nodes keep the rejections in memory.

**What was tried.** The file's date would tell that it is older than the read. But so is every file that an agent drafts, checks against a fresh read, and then uploads. No such rule was built, since these two send the same requests, with the same date:

1. An agent saves a file in a mount, and then fetches the shard. The mount uploads the file. That is stale.
2. An agent drafts a file, fetches the shard, finds its draft still right, and runs `rclone copyto`. That must be accepted, and no further read would make its date newer.

Rejections could outlast a restart in [a file of sightings](rest-of-stream-passes.md). That was built for both, tested only for broken uploads, and taken back.

**Tests.** `TestAnUploadThatWaitedInAMountsQueueIsRejected` in `internal/server/httpapi`.
