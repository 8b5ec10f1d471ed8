# escaped-regex-loses-plus

Status: fixed.

**Found by** the independent test of users' everyday tasks, by a model.

**How it showed.** Python's `requests` sends a pasted `T\d+` as `T%5Cd+`. The node searched for a digit and a space, found no claim, and recorded that search. Two agents claimed one task.

**Cause.** Any `%XX` was taken for proof of a form encoder.

**Fix.** Only the escape of a reserved character that URL libraries leave alone, such as `%2B` or `%28`, is proof. Otherwise the decoded pattern is searched for a likely repetition, and one gets 400. That now includes a plus after a class or a backslash, and one before `|`, `)`, `?` or `$`.

**Cost.** A form-encoded pattern with a space in such a place, and no such escape, gets 400 too. A plus between two letters is still a space.

**Test.** `TestAPatternThatALibraryHasEscapedKeepsItsPlusOrIsRefused` in `internal/server/httpapi`.
