# reserve-rejects-child

Status: fixed.

**Found by** the independent test of the core's rules, by a model.

**How it showed.** With no fault, a child fetched a shard that its parent had read by an MCP diff, and was rejected for version 0 of it, 5 times of 5.

**Cause.** The fetch replaced a [reserve](../undoing.md), which became a forgiven read without its condition. It was dated from position 0, before any node's start, so it always counted.

**Fix.** A forgiven read can be in reserve, and the commit asks its giver as for any other. A reserve is as old as its hand-off. It waits for `finalize`. The script shows 0 of 5.

**Tried, or not built.** Leaving the reserve out would be simpler. But once the parent has cancelled, it is a stale read like any other, and the child's retry would pass on it.

**Siblings.** A 304 leaves the same reserve, and so does a parent that was rejected and read again. In a full list of 256 a reserve still loses its condition, and then counts while a node is away.

**Test.** `TestReserveThatAFetchHasReplacedCountsOnlyIfItsGiverCancels` in `internal/node`. A seed without faults finds the plant `forgiven-reserve-counts`.
