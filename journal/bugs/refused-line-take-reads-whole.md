# refused-line-take-reads-whole

Status: fixed.

**Found by** the independent test of clients and parts, by a model.

**How it showed.** After a take of a line gets 422, any write to the board rejected the session's commits elsewhere. Its next write of the board, or a whole fetch, ended that.

**Cause.** The fix of [refusal-is-no-read](refusal-is-no-read.md) made each 422 a read of the whole shard.

**Failed attempt.** In `b692d8f9` it was a read of the lines that the take chose from. That [erased a board](oversized-take-erases-board.md), and [outlived a corrected take](corrected-take-stays-stale.md), so it was undone.

**Fix.** A take that passes over every line, or meets no text, is a read of the lines that have its `old`. That read is a refusal's like any other: it has the version that the whole read would have had, and the answer to any write of the shard ends it.
A take that would break a JSON document, or overfill its shard, still reads the whole, since that answer depends on all of it. The corrected take that it asks for ends that read.

**Cost.** None. No release had the bug.

**Tests.** `parts-refused-take.txt` in the gateway's scripts. The checker follows the narrower read: `TestATakeThatPassesOverEveryLineHasReadThoseLines`.
