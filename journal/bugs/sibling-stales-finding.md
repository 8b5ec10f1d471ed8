# sibling-stales-finding

Status: open.

**Found by** the independent test of parallel calls and connectors, by a model.

**How it showed.** One of a session's parallel commits gets `out_of_bounds`, `nothing_to_take` for a line, or `name_in_use`, and another then makes that untrue. The next commit gets `stale_read` once.

**Cause.** As in [sibling-stales-refusal](sibling-stales-refusal.md), the write's view lacks the read.

**Attempts.** The excuse that was tried there was considered for these reads, and not built. A replay or a `join` can bring them after the session's own write, and their records do not say so. To excuse them would accept a commit that rests on an answer which is no longer true.

**Cost.** One rejection. An agent that reads again gets through.

**Test.** `TestAParallelWriteReplacesAFindingThatItMakesUntrue`, marked.
