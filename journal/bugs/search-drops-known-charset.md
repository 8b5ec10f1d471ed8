# search-drops-known-charset

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** One bad byte in Shift_JIS hid all its text beyond ASCII from a search.

**Cause.** The fix of [search-skips-imported-text](search-skips-imported-text.md) used the named decoder only for UTF-16.

**Fix.** It uses any.

**Cost.** None.

**Test.** `TestLines` in `internal/base/grep`.
