# voter-without-place-stops-moves

Status: open.

**Found by** the simulation, in seed 5563 at `4a6d553`. It was not shown on real processes.

**How it showed.** Node 1 was being removed, and nodes 2 and 3 were lost for good, amid full disks and two elections. The map then had nodes 0, 2 and 3 as the members, while Raft's voters were nodes 0 and 1.
The pair served, and every running node was ready. But neither of two sound spares became a member, and the removal never ended. No answer was wrong.

**Cause.** Placement takes a step only if a majority of the voters is live, and counts only those that the map has as members. Node 1 votes and is none, so it counts one of two, for ever.
We did not trace how the map came to drop node 1 for a dead node. By the log, a leader that had just been elected committed that map.

**What is left to try.** Count every voter that runs, or give a voter that Raft cannot do without its place back. Neither was built: it was found after the last change of behaviour, and this code has broken after most changes.
By reading, a new host that joins with the number of a lost member ends the wait.

**Test.** `TestASpareBecomesAMemberThoughAVoterHasLostItsPlace` in `internal/core/placement`, which is expected to fail. It starts from the map that the seed reached.
