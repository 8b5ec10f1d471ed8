# fleet-stays-collapsed

Status: fixed.

**Found by** the independent test at the limits, by a model. It is [fleet-collapses](fleet-collapses.md), scaled down to one machine.

**How it showed.** 15,000 agents with long sessions use three gateways with one core and 896 MiB each, and one is wiped. A minute later they made 205 to 451 accepts a second of 1,400. With 2 GiB it was over in 20 s.

**Cause.** The agents that moved took the cache of long sessions past its budget. Each fetched session then dropped one whose agent was thinking, so nearly all were fetched, decoded and packed for every attempt, and a replica loaded each for every read.
The cache was full too soon, since each fork was charged for the pack that it shares. And sessions that had begun together were all written whole together, which could collapse the fleet with no fault.

**Fix.** A full cache keeps the sessions that are in it. A shared pack is charged once, and a session moves as it is stored. Rewrites are staggered, and put off while cores are scarce.
A wiped node keeps agents off while the others can take them, and its sources put their own replicas first. [The entry on full caches](../full-caches.md) has what each gains, the failed attempts, and what is left.

**The script** passed in six runs of six on a quiet host, with no dip at all. While the host took much of the CPU it failed in two of three, which is what is left of fleet-collapses.

**Cost.** On a node whose cores are scarce, a long session takes about two thirds more disk on average, by arithmetic. A session that has ended keeps a newcomer out of a full cache for about two thinks.
A rebuild slows to a few MB a second while its sources lag. Agents that were kept off a wiped node do not return by themselves.

**Tests.** `TestAFullCacheCostsOnlyTheSessionsThatDoNotFit` counts misses and fetches. The other cures have `TestAPackThatForksShareIsChargedOnce`, `TestAPastIsSentAsItIsStored`, `TestSessionsThatBeganTogetherAreNotWrittenWholeTogether`,
`TestRewritesArePutOffWhileCoresAreScarce`, `TestASessionThatDoesNotFitIsLoadedOnceForABurstOfQuestions`, `TestASourceThatLagsSlowsARebuildButDoesNotStopIt` and `TestAgentsStayOffAWipedNodeOnlyWhileTheOthersCanTakeThem`.
