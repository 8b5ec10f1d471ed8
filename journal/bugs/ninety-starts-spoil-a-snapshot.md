# ninety-starts-spoil-a-snapshot

Status: fixed.

**Found by** the simulation, once its agents had nodes restarted more often. It was never released.

**How it showed.** A member stopped at its start with `wire: malformed input`, on a sound disk.

**Cause.** Raft's snapshot has the map, and then the count of sent sets, of which each start of a node adds one. The map had gained an optional field with the number 90, outside the nested part that holds the others.
So a snapshot with exactly 90 sent sets was read as a map with that field. A cluster of 90 nodes would have met that at once, on every member.

**Fix.** The field is in the nested part.

**Test.** `TestSnapshotOpensWithAnyNumberOfSentSets` in `internal/consensus`.
