# refused-line-take-reads-whole

Status: open.

**Found by** the independent test of clients and parts, by a model.

**How it shows.** After a take of a line gets 422, any write to the board rejects the session's commits elsewhere. Its next write of the board, or a whole fetch, ends that.

**Cause.** The fix of [refusal-is-no-read](refusal-is-no-read.md) made each 422 a read of the whole shard.

**Attempt.** In `b692d8f9` it was a read of the lines that the take chose from. That [erased a board](oversized-take-erases-board.md), and [outlived a corrected take](corrected-take-stays-stale.md), so it was undone.

**Left to try.** The same, only for the refusals of `Text.Take`, and with any write of the shard ending that read. The checker must learn it too.

**Test.** `TestARefusedTakeOfALineIsNotStaleForOtherLines` is marked as expected to fail.
