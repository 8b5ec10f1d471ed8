# rejection-names-wrong-writer

Status: fixed.

**Found by** a model that used the dashboard as an operator would.

**How it showed.** One agent changed section A, and another then changed section B. The reader of A was told that the second had done it. A write that named an older `version` was told of nobody.

**Cause.** `by` was always the shard's last writer. And the judge asked for that writer only if a read had moved, which a named version is not.

**Fix.** For a part, the gateway halves the history since the read until it has a change that gave the part its present answer. That takes one call and at most eight versions, and only for a part that is already stale.
It gives up after 100 ms, or if the history does not reach back, and then names nobody. `current` stays the shard's version, since diffs and receipts rest on it.

**Test.** `TestARejectionNamesWhoChangedWhatWasRead` in `internal/server/httpapi`.
