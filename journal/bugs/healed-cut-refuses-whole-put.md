# healed-cut-refuses-whole-put

Status: fixed.

**Found by** [the independent check of records under faults](../promises.md), by a model.

**How it showed.** A whole PUT got the 400 for the rest of a stream, 0.1 s after a cut had healed. No upload of its session had broken off.

**Cause.** Its node had heard that an upload of that shard was under way at the node that was then cut off. That upload had come whole since. But no roll call waits for a silent node, and one that is back takes up to 0.6 s to count again. So the old word stood.

**Fix.** A body that would be refused on such word asks again for up to a second. No body that passed before waits.

**What lost.** We weighed two other answers for a node that stays away, and built neither. After a 503, a proxy or a library that has buffered the rest would send it again, and that cannot be told from a whole buffer. A 409 would name no read, and the checker would need an excuse for it.

**Cost.** If the upload's node stays away, the 400 comes a second later. The body passes when it is sent again.

**Test.** `TestAWholeBodyPassesJustAfterTheNodeOfAFinishedUploadIsBack` in `internal/server/httpapi` failed 32 of 40 cases before.
