# log-detail-joins-when-both-go-on

Status: fixed.

**Found by** the second independent test of the mended merges, by a model.

**How it showed.** Ann and Bob each added a detail to the last `ERROR` of a log, and then a new `ERROR`. Bob's detail landed under her new one.

**Cause.** [The rule for closing lines](log-with-rules-starves.md) took that for a pattern which every entry has.

**Fix.** A run that begins with an indented line is no such pattern.

**Test.** `TestEntriesOfALogMayEndWithOneLine` in `internal/gateway/merge`.
