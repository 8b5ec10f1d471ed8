# lagging-survivor-has-no-partition

Status: open.

**Found by** the simulation: seed 251 at `7d6c6a1`.

**How it showed.** Two of four nodes were destroyed, and vouched for. They had been two of one partition's three replicas. All three then waited for ever to copy it from each other, and their status said only that they were catching up.

**Cause**, read from the trace. The log was over its budget, so it was cut behind a majority of that partition's replicas. The third, which was no member, came back from a power cut with a checkpoint from before the cut.
Nothing that survived had the events in between. No promise covers the loss of most of a partition's replicas.

**What is wrong.** The status should say that the partition is gone, and to restore a backup. Going on from the old checkpoint, in quarantine, has not been tried.

**Test.** None. The simulation no longer loses a site where the log's budget is small and some nodes are no members, since it demanded a recovery there.
