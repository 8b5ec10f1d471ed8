# second-follower-called-a-copy

Status: fixed.

**Found by** the independent test of the fixes to backups and to undo, by a model.

**How it showed.** A second follower of one cluster exited at its start, and called the cluster a copy: 16 of 20 starts into a large place.

**Cause.** Since the fix of [copy-past-its-record-takes-over](copy-past-its-record-takes-over.md) it asked for the cluster's position before it listed the place. A segment that was stored in between looked like the future.

**Fix.** It asks again after the listing.

**Cost.** One request at each start.

**Test.** `TestAFollowerStartsThoughAnotherStoresWhileItLists`.
