# voter-without-place-stops-moves

Status: fixed.

**Found by** the simulation, in seed 5563 at `4a6d553`. It was not shown on real processes.

**How it showed.** Node 1 was being removed, and nodes 2 and 3 were lost for good, amid full disks and two elections. The map then had nodes 0, 2 and 3 as the members, while Raft's voters were nodes 0 and 1.
The pair served, and every running node was ready. But neither of two sound spares became a member, and the removal never ended. No answer was wrong.

**Cause.** Placement takes a step only if a majority of the voters is live, and counted only those that the map has as members. Node 1 voted and was none, so it counted one of two, for ever.
We did not trace how the map came to drop node 1 for a dead node. By the log, a leader that had just been elected committed that map.

**Fix.** Placement counts every voter that runs, whether or not the map has it as a member. Raft's majority is what the step needs.

**An option that lost.** The map could give such a voter its place back. That is one more rule, and the count would still be wrong until it had been applied.

**Test.** `TestASpareBecomesAMemberThoughAVoterHasLostItsPlace` in `internal/core/placement`, which failed before. It starts from the map that the seed reached.
