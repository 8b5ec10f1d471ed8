# refused-line-take-reads-whole

Status: fixed.

**Found by** the independent test of clients and parts, by a model.

**How it showed.** After a take of a line got 422, any write to the board rejected the session, and no part could replace that read.

**Cause.** The fix of [refusal-is-no-read](refusal-is-no-read.md) made each 422 a read of the whole shard.

**Fix.** That of a take is a read of the lines that it chose from. Reading them, or the next such take, replaces it.
The checker did not know that read, and called its rejections groundless in about one seed of a hundred. It now takes it for one that may count.

**Cost.** None.

**Test.** `parts-refused-take.txt` in `internal/gateway/testdata`.
