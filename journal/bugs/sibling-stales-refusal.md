# sibling-stales-refusal

Status: fixed.

**Found by** the independent test of parallel calls and connectors, by a model.

**How it showed.** A session sent two adds to one shard at once. One got 422, and the other 200. Its next commit got `stale_read` for its own write.

**Cause.** A write ends the refusals' reads in its view. This one was recorded after the write had arrived.

**Fix.** A later commit excuses a refusal's read of a whole shard if only its own memory has written that since, and its accept ends the read. A version that a replay tells of after such a write is not excused.
Ending the read with the write's own decision would miss a refusal that is recorded after it, and would lengthen every blind commit.

**Cost.** One more look-up, for a commit that would have been rejected. [sibling-stales-finding](sibling-stales-finding.md) has the cases that remain.

**Test.** `rule12-parallel-refusals.txt` in `internal/gateway/testdata`.
