# The simulation fails sound seeds

Status: fixed.

**Found by** seed 9 of `3d506bd` and seed 317 of `28df03d`. Both mistakes were the simulation's own.

**How it showed.** The first was killed with no message, as if it hung. The second said that a session was pruned which had read nothing since its reset.

**Cause.** A run could use 90 s of CPU in all. The same run passes in 53 s, but took over 90 on a machine that was many times overloaded. The mean is 11 s. This one was long, had many hosts, and reached the limit on memory, much of it by the copies of whole disks that `auditBundles` makes.

In the other, a commit got 410, its session was reset, and a second copy of that commit was then accepted. A 410 is no outcome of a key, so that is allowed. By rule 5 the session then had a read to prune.

**Fix.** A run that passes the limit now says so, with its stacks. It also fails once one simulated second has cost 30 s of CPU, or after 15 simulated minutes.
Those two first replaced the 90 s. But a loop of retries that lets time pass would have gone unseen, so that limit stays, and a costly seed can still reach it on an overloaded machine.

The elder's check now reads the refused commit's shard, and is waived only if that exists.

**Test.** Seed 317 plays as before up to that check, and then passes. A loop that was put into a run as a trial was reported with its line.

A third, seed 88 of `f6bd0ca`, gave up bundles while one node had applied them all. That node stopped and asked for an empty directory, [as designed](../lost-bundles.md), but neither the manual nor the simulated operator knew of that step. Both now do, and every node must be ready afterwards.

Seeds 140 and 341 of `0b9d543c` found the log over its limit for an idle cluster. But the cluster was not idle: the simulation's consumers of the record went on sending barriers, about 18 a second in the seed that was traced.
They now rest during that audit, whose limits are as they were.

Seed 538 of that build lost a site, and then waited for ever for a holder that had been gone for good since earlier. The status named it, and the manual says to start it on an empty directory. The simulated operator now does.

A second reader found the limits of both checks unchanged, and named what neither covers: that the log is cut while consumers poll, and that a holder which is gone for good is replaced in time.
