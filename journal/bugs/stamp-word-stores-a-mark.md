# stamp-word-stores-a-mark

Status: fixed.

**Found by** the independent test of the fixes to merges, by a model.

**How it showed.** An offer's mark was stored if its indented line had the stamp's word.

**Cause.** An entry whose key the base had was taken to be unchanged, and a key leaves such lines out.

**Fix.** It must have the base's very bytes too.

**Test.** `TestAMarkIsTakenOutOfALineWithTheStampsWord` in `internal/gateway/merge`.
