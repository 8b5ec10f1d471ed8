# lagging-survivor-has-no-partition

Status: open.

**Found by** the simulation: seed 251 at `7d6c6a1`.

**How it showed.** Two of four nodes were destroyed, and vouched for. They had been two of one partition's three replicas. All three then waited for ever to copy it from each other, and their status said only that they were catching up.

**Cause**, read from the trace. The log was over its budget, so it was cut behind a majority of that partition's replicas. The third, which was no member, was restarted with a checkpoint from before the cut.
We infer that nothing which survived had the events in between. No promise covers the loss of most of a partition's replicas.

**What is wrong.** The status should say that the partition is gone, and to restore a backup. Going on from the old checkpoint, in quarantine, has not been tried.

**Test.** None that fails for it. The simulation still loses such sites, and ends a run with a note if an answer never comes and a partition is in exactly this state.
We first skipped the fault in those configurations. A review refused that, since it skipped their checks of safety too.
