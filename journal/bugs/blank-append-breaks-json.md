# blank-append-breaks-json

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** A blind append of a no-break space or a form feed broke a JSON document.

**Cause.** It was trimmed as white space, which in JSON it is not.

**Fix.** Only JSON's four characters are trimmed.

**Cost.** None.

**Test.** `TestOnlyRecordsAreBlindlyAppendedToALineOfJSON` in `internal/server/httpapi`.
