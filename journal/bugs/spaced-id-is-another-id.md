# spaced-id-is-another-id

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** Ann added `"id": 2` and Bob `"id":2`, and two tasks had one id.

**Cause.** An id was the hash of the pattern's match, with its white space.

**Fix.** The hash leaves out white space and quotes. The pattern is also tried on JSON and on a table's row as the usual tools spell them, so one with a fixed space finds a compact id. [The design](../audited-merges.md) has the whole change.

**Tried, or not built.** Taking the pattern's first group would break `(T|BUG)-[0-9]+`. A session also keeps each id's old hash, so that a node of version 9 finds what it found.

**Siblings.** JSON's escapes. Two new sections with one heading now conflict too.

**Test.** `TestAnIDIsTheSameHoweverItIsSpelled` in `internal/gateway/merge`.
