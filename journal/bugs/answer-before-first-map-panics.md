# answer-before-first-map-panics

Status: fixed.

**Found by** the simulation, in one of 36 seeds that were run for [the trash](../trash.md).

**How it showed.** A node that had just started stopped with a nil pointer. No answer was wrong.

**Cause.** It had no map yet, but the leader had already answered one of its operations. At each answer the gateway asks whether its node holds every partition, and that counted the map's partitions.

**Fix.** A node with no map holds nothing. The seed then passed.

**Test.** `TestANodeWithNoMapHoldsNothing` in `internal/replica` failed before.
