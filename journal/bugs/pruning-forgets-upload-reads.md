# pruning-forgets-upload-reads

Status: fixed.

**Found by** the independent test of recorded histories, by a model.

**How it showed.** A session's reads ended during an upload of 54 s, and pruning forgot the empty session. The commit was checked against no reads, 12 times of 12.

**Cause.** A forgotten session answers a view of any past position as a new one would, so the gateway never turned to the reads that it held.

**Fix.** A view now names its partition's cutoff. If that is after the arrival and the request is over 30 s old, the held reads are used, and without them the commit is rejected. The script now shows 0 of 12.

**Tried, or not built.** Keeping empty sessions for as long as the longest upload would not cover a pause.

**Siblings.** A commit that waits that long in a paused node, or is retried that late, gets the same test. A reset that old is refused.

**Cost.** None unless the cluster is pruning.

**Test.** `TestUploadIsCheckedThoughItsSessionHasBeenForgotten` in `internal/node`.
