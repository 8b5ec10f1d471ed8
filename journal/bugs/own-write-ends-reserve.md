# own-write-ends-reserve

Status: fixed.

**Found by** the independent test of the core's rules, by a model.

**How it showed.** A parent cancelled an MCP read after a fork. Its child had appended to that shard with no fetch, and the child's plan then passed on the parent's stale read, 6 times of 6.

**Cause.** A write ended every validated record of its shard, also a [reserve](../undoing.md), by which its commit had not been judged.

**Fix.** A reserve outlasts a write, unless the session has itself fetched that shard or part. If that fetch can be cancelled, the write's record keeps the reserve among its grounds. It waits for `finalize`. The script shows 0 of 6.

**Tried, or not built.** Letting no write end a reserve is simpler. But a child that is a shard's only writer would then ask about its parent at every commit, and could be rejected for a read that it had replaced under rule 5.

**Siblings.** An add, a take of a line, a create, a delete, a second write, and an edit of one part.

**The checker** took every write to end all earlier reads of its shard, and failed seed 363 for a rejection that this fix calls for. Rule 5 ends only those that the commit was checked against.
It now lets a copy be named after the session's write, if that version was stale before the write and no fetch came between. `TestOnlyACopyInReserveOutlastsAWrite` has that case, and five that it still refuses. The simulation's children had only appended, and now create too.

**Cost.** A child that cancels its own fetch after writing is rejected once for the reserve, whatever its parent has done.

**Test.** `TestReserveOutlastsAWriteThatNoFetchHasPermitted` in `internal/node`. Seeds find the plant `own-write-ends-reserve`.
