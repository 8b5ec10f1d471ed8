# pair-needs-absent-member

Status: narrowed, still open. It is fixed once the stopped node is back. While that is away, the wait stays, as a case of [KB21](KB21.md).

**Found by** the independent test of upgrades, by a model. `42a5c23` does not have it.

**How it showed.** C had long been down, so A and B were a pair. A stopped cleanly, and B lost power. Both started again, and waited for C or a vouch. It showed in two forms:

1. A was back and ready, and B lost power within the next minute.
2. B lost power while A was away.

**Cause.** [A clean stop](../clean-stops.md#the-pair) gives C its vote back, so that it can stand in for A. From then on B needs C's reply after a power cut.
A leader left C out again only after a minute of silence, which it counted from its own election. And there always is an election when A returns.

**Fix, for the first form.** Every member reads from the log that C got its vote in its absence: a voter that is present is a learner first. If C has not been heard since, the leader leaves it out as soon as no voter is stopping.
Neither of the two is ready until that change has committed, since being ready says that the next node may go down.
Only the time of a change has moved. The change itself, and what proves a disk, are as they were. Nothing new is stored or sent.

**Why the second form has no fix.** Take these two histories. Both begin with A's clean stop, after which B's disk is in some state D.

1. B loses power. A and B start, and C is still down.
2. B's disk is copied. C returns and stands in for A, as promised, and B and C acknowledge a commit. C is cut off, B loses power, and the copy is put back. A and B start.

A and B have the same disks in both, no notes, and hear the same. Only one disk is old in the second, so its commit must survive, and A and B must wait. So they wait in the first too.
This holds for any D from which B can go on with C. No delay or handshake helps, since A is gone and B's disk is all that could record one. Either C cannot stand in after a clean stop, or this wait stays.

Nor can the choice be made at the stop. In a third history A never comes back, and C returns a second after the stop, so B and C must serve. Until A has gone, that is the same as the first.
Version 8 notices copied files, but not a snapshot of a whole volume, so the second history still stands. `42a5c23` served in the first because it failed in the third.

We kept the stand-in. Without it, two ordinary events stop a sound majority: a member's long absence, and an eviction. The wait needs those two and a power cut, in a time when the cluster is down anyway and A is being brought back. A vouch ends it and loses no commit, but puts every session in quarantine.
Giving the vote back only to a C that answers during the stop, or that had itself stopped cleanly, would end the wait in the case that showed this. But C could then not stand in if it returned a second later, or after a crash.

**An attempt that failed.** At first only the leader changed. A was then ready a few milliseconds too early in about one run of twenty: the map that takes in its new process can commit before the leader has seen the log move, which it waits for before it drops a voter.

**Cost.** If a leader does not know of the vote's return, the pair still takes a minute, and a member that does know is not ready meanwhile. That is so for a leader of version 7, for one that has restarted on a log which was cut during the stop, and if C was a learner at the stop.

**Tests.** `TestAPairMayLosePowerAsSoonAsOneOfItIsBackFromACleanStop` in `internal/node` failed before. `TestAMemberThatUsedTheVoteItWasGivenBackIsNotLeftOutEarly` guards the minute in other cases.
`TestAMajorityServesWhenOneOfAPairLosesPowerWhileTheOtherIsStopped` is the second form, and is marked as expected to fail. `TestAPairWaitsForAThirdThatMayHaveStoodIn` plays the second history, in which C stands in, and its commit survives.
