# oversized-take-erases-board

Status: fixed.

**Found by** the independent test of the fixes to parts and streams, by a model.

**How it showed.** A take of a line would have pushed its board past 4 MiB, and got 413. The session's next append got 200, and left 2 bytes of the board. No release had it.

**Cause.** The attempt at [refused-line-take-reads-whole](refused-line-take-reads-whole.md) recorded the taken line for this refusal too, with version 0. Later commits took that for the shard's head.

**Fix.** That attempt is undone. It was the [second loss](refusal-erases-acknowledged-writes.md) by a refusal's false version, so a replica now confirms each such version before it is recorded. One that it contradicts gives a 503.

**Cost.** One look at a replica for each shard that a refusal tells of.

**Test.** `TestATakeThatOverfillsItsBoardErasesNothing`.
