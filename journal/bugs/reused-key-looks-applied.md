# reused-key-looks-applied

Status: fixed.

**Found by** a model that tried the product as a platform team would.

**How it showed.** A task booked a seat with MCP's `add` and the key `book-seat`. After a reset the next task, with empty memory, chose the same key. It was told of success, and no seat was booked.

**Cause.** A key outlasts a reset, as it must. HTTP marks a replay with a header, and a tool's result had no mark.

**Fix.** Every replayed outcome of a tool, also a take's or a rejection, has `"replayed": true` and a hint. One place adds them. The answer to s3cmd's upload lacked the header, and now has it.

**What lost.** An error for a key from before the last reset would give one commit two outcomes, since a retry can cross a reset.

**Tests.** `TestAReplayedCallSaysThatItDidNothing` in `internal/server/httpapi`.
