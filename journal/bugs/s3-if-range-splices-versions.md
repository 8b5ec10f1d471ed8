# s3-if-range-splices-versions

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** A resumed GetObject with an old tag in `If-Range` got the end of the new version.

**Cause.** The header was ignored.

**Fix.** The range is obeyed only if the header has the current version's own tag. A date or a weak tag gets the whole object. The plain API ignores `Range`, so it never had the bug.

**Cost.** None. Such a read counts as it did.

**Test.** `TestARangeOfAnotherVersionGetsTheWhole` in `internal/server/httpapi`.
