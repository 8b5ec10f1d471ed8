# replaced-host-forgets-first-copy

Status: fixed.

**Found by** the independent check of a record under faults, by a model.

**How it showed.** A host was cut off from its peers and replaced, while agents still reached it. A stale PUT got 503 there, and its retry after a fetch overwrote a teammate's commit, 3 times of 3.

**Cause.** [A removed node](removed-node-forgets-first-copy.md) counts as left out for ten minutes. A replacement keeps the number, so it was not noticed.

**Fix.** The same holds when a number passes to a process with another key or address, unless the old one had begun a clean stop.

**A wrong step.** A first map has no key for its nodes, so a founder's first report looked like a replacement. Some new clusters then rejected needlessly for ten minutes. Fresh seeds showed that, about one in fifty.

**Cost.** For ten minutes after a replacement, agents get the extra rejections that they get while a node is down. After that the limit of a removed node applies.

**Test.** `TestRetryIsDatedByAFirstCopyAtAHostThatHasLostItsPlace` in `internal/node`.
