# pursued-commit-keeps-queue

Status: fixed.

**Found by** the first measurement of 300 writers who add to one shard. It was never released.

**How it showed.** After a few commits had got 503, each later commit that lost a race for that shard on the same node got 503 too. The run made 13 accepts a second.

**Cause.** A commit that has got 503 is judged further, in case it is to be rejected. It could enter the shard's queue, and only the path that answers a client left it.

**Fix.** The loop that every commit runs leaves the queue.

**Tests.** `TestBlindCommitsThatRanOutOfTimeLeaveTheirShardWritable` in `internal/node`, which fails without the fix.
