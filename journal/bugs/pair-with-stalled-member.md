# pair-with-stalled-member

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** One member of three was stopped, and 30 s later another's disk stalled. The first was started again after 70 s. The two sound members answered 503 for as long as the stall lasted, named nothing to wait for, and took no vouch.

**Cause.** The stalled member answered heartbeats, so the leader stayed in office and counted it as running. After a minute it proposed to go on with that member alone.
The entry waited in its log until the absent member came back, whose own acknowledgement then committed its removal.

**Fix.** The leader removes a voter only while the log moves, and only if a majority of the rest, itself included, reports a disk that answers.

**Siblings.** The same test decides whether a voter whose place has gone to another node can be spared. The stalled node may be the leader. A disk that stalls in the second before the pair is formed is not seen in time;
that is then a pair of which one has stopped, as in [KB21](KB21.md).

**Cost.** While most disks take over 3 s for a sync, no voter is removed.

**Test.** `TestNoPairIsFormedWithAMemberWhoseDiskHasStalled` in `internal/node`. Both of its cases failed before.
