# order-of-names-tells-of-source

Status: fixed.

**Found by** a reading of the code, by a model, while it judged [two seeds](checker-reads-a-moves-source.md).

**How it showed.** A commit moved an unread shard, and then wrote another unread one. Its `unread_target` named the source first if that existed, and last if not. No read of it was recorded.

**Cause.** The list has the written shards that exist, and then the sources that it still lacks. A move's source is also written.

**Fix.** An unread source always goes to the end.

**Cost.** None.

**Test.** `rule01-refusals-of-moved-shards.txt` in `internal/gateway/testdata`.
