# checker-reads-a-moves-source

Status: fixed.

**Found by** the simulation: seed 402616 at `cbef87f3`, and seed 403109 at `692da07d`.

**How it showed.** A move got `unread_target` for its source. Another session moved that shard away, and the first one's next commit was accepted. The checker called that a stale accept.

**Cause.** The checker was wrong. It took the answer to say that the source exists, but [a source is named whether it exists or not](move-records-absent-source.md). Each of these two answers had only that name, so [their order](order-of-names-tells-of-source.md) told nothing either.

**Fix.** The checker sees no read of a source in an `unread_target`. So it no longer lets one justify a rejection either.

**Cost.** None.

**Test.** `TestAnUnreadTargetTellsNothingOfAMovesSource`.
