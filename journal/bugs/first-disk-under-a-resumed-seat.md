# first-disk-under-a-resumed-seat

Status: fixed.

**Found by** seed 11065 of the simulation.

**How it shows.** In a cluster of two, node 0 is put back on the directory that `cluster init` made, before the log has ever been cut, and an operator vouches for it.
The cluster serves, but node 0 says for ever that it has yet to take up its vote, and is never ready.

**Cause.** A first disk's log has a map with node 0 alone, at the index and term of the real first map. So Raft took the two logs to agree, and node 0 applied the real entries to a cluster whose only voter was nobody's.
A node dropped that log when it took a new member ID. One of a pair cannot take one, and resumes its old ID, which left the log in place.

**Fix.** The log is dropped before the node runs Raft in either way.

**Test.** `TestTheFoundersFirstDiskTakesTheLogOfAPairAfterAVouch` in `internal/node` failed before.
