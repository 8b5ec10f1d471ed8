# bracket-append-breaks-json

Status: fixed.

**Found by** the independent test of reads, by a model.

**How it showed.** A blind append of `[bob] spent 100` to an untyped shard with one line of JSON got 200.

**Cause.** The added text was taken for a record of JSON Lines by its first byte.

**Fix.** Each added line must be a whole object or array. A document with a repeated key now counts as JSON too, as it does for most parsers.

**Siblings.** The take of a line already checks its result. An insert, an edit and a patch need a read, so their agent has seen the document.

**Cost.** The added text is parsed, if the shard is one JSON value.

**Test.** `TestOnlyRecordsAreBlindlyAppendedToALineOfJSON` in `internal/server/httpapi`.
