# sibling-stales-finding

Status: fixed.

**Found by** the independent test of parallel calls and connectors, by a model.

**How it showed.** One of a session's parallel commits gets `out_of_bounds`, `nothing_to_take` for a line, or `name_in_use`, and another then makes that untrue. The next commit gets `stale_read` once.

**Cause.** As in [sibling-stales-refusal](sibling-stales-refusal.md), the write's view lacks the read.

**Fix.** These reads get the same flag and the same excuse, so one that a replay or a `join` brings after the write still rejects.
"No line to take" is excused and not ended, since a write of its own session only moves that read on. It counts again once another session has written the shard.

**Cost.** One more look at the shard, where the commit would have been rejected.

**Test.** `rule12-parallel-writes-answer-facts.txt` in `internal/gateway/testdata`.
