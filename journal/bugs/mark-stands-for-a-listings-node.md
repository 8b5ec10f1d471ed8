# mark-stands-for-a-listings-node

Status: fixed. It was in no release.

**Found by** the simulation's audit of skips, once commits that follow a fetch at once had a [canvass](../canvass.md).

**How it showed.** A session listed a folder again at one node, which replaced its stale listing. That node took the answer back, and the session committed at another before the next mark. The commit was accepted, where a call to all rejects it.

**Cause.** A commit asks the nodes of its session's settled fetches, and told those from the session's writes by a version that differs from the read's position. A listing's version is its position too.

**Fix.** A read that names a node counts as a fetch.

**Test.** `TestNodeOfAListingIsAskedForItsTakeBack` in `internal/node`.
