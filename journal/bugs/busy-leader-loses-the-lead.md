# busy-leader-loses-the-lead

Status: fixed.

**Found by** the run of `million` on sixty servers, by a model.

**How it showed.** Under overload the leader was named slow, or given up after about 95 ms of silence. Its heir was as late, and the rate fell.

**Cause.** A large cluster's leader was compared with nodes that do other work, and with its own last three seconds.

**Fix.** Under load it gets its whole lease, and 2.5 times the limit on lateness. So its silent loss then stops accepts for about 0.3 s, and not 0.15. [The entry](../overload.md) has the other options.

**Test.** `TestALadenLeaderKeepsTheLeadThoughItIsLate`. `TestLosingALadenLeaderDelaysByAtMost700ms` and `TestALadenLeaderThatHardlyRunsLosesTheLead` bound the cost.
