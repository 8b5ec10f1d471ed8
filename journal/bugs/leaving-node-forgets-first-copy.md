# leaving-node-forgets-first-copy

Status: fixed.

**Found by** the independent check of a record under faults, by a model.

**How it showed.** A node was cut off during its own planned removal, which ended without it. A stale PUT got 503 there, and its retry after a fetch overwrote a teammate's commit, 3 times of 3.

**Cause.** [The earlier fix](removed-node-forgets-first-copy.md) excepted a node that had heard of its removal. But that had heard only of the start, and serves until it hears of the end.

**Fix.** The exception is gone. Every removal leaves the doubt.

**Not built.** The node could report that it has stopped, and so end the doubt early. By then its key is barred, so that needs a new path.

**Cost.** For ten minutes after a planned removal too, agents get the extra rejections that they get while a node is down.

**Test.** `TestRetryIsDatedByAFirstCopyAtAHostThatHasLostItsPlace` in `internal/node`.
