# removal-strands-majority

Status: fixed.

**Found by** [the independent test of the changes to leaders](../leaders-and-changed-tests.md), by a model. It was never released.

**How it showed.** Of four nodes, a member was lost. 20 s later, just as its heir became a learner, a follower died too, and the first member came back. Three of four nodes then answered 503 until that follower returned, 9 times of 9.

**Cause.** A fix of [KB24](KB24.md) had the leader remove the lost voter before the heir got its vote. The leader had not yet missed the follower, so it proposed the removal. The returning member's own vote committed that, which left a pair with one of them dead.

**Fix.** That change is taken back, since an election of 160 ms is the lesser harm. The tester thinks that excusing a silent member has the same gap, but did not try it.

**Test.** None was added. KB24's marked test is back, and fails if the order of the two changes is reversed again.
