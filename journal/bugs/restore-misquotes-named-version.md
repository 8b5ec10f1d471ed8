# restore-misquotes-named-version

Status: fixed.

**Found by** the independent test of clients and parts, by a model.

**How it showed.** After a restore, a write that named a wrong `version` below the floor was told that it had relied on the floor. The verdict was right, but `read` could equal `current`.

**Cause.** An outcome stores a named version like that of a read, and `shownReads` raised both to the floor.

**Fix.** An entry whose version the commit's own write names is quoted as it came. A replay has the same writes, so nothing stored has changed.

**Cost.** If a read is really stale and the write names its stored version, such as 0 for an absence, `read` is that and not the floor. Its changes are still offered.

**Test.** `TestARejectionQuotesANamedVersionFromBelowTheFloor` in `internal/node` failed before.
