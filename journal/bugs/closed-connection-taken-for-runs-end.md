# closed-connection-taken-for-runs-end

Status: fixed.

**Found by** the independent test of the fixes to the front ends, by a model.

**How it showed.** `s3cmd sync --no-connection-pooling` uploaded on a stale listing, and was never rejected. A listing also replaced a stale one when its node stopped, or when the tool closed its idle connection.

**Cause.** Any close passed for the run's end. A socket that the node has closed looks as if its client had hung up.

**Fix.** A connection notes that the node has closed it. A close by rclone or s3cmd over 0.75 s after the last answer ends no run for a listing that may be hidden. And such a listing [replaces a stale one only after a rejection](../tool-runs.md#a-listing-that-may-be-hidden).

**Cost.** An agent that runs `rclone lsf` after a change, and before it has been rejected for it, is rejected once. [Some runs cannot be told from two commands](../tool-runs.md#what-is-left).

**Test.** `TestAListingThatMayBeHiddenSparesNoRejection`, with the real tools, `TestTheCloseOfAnIdleConnectionEndsNoRun` and `TestANodeThatStopsEndsNoRun` in `internal/server/httpapi`.
