# full-spare-made-member

Status: fixed.

**Found by** the independent test of the core, by a model.

**How it showed.** A member died, and its place went to a spare whose disk was nearly full, though another had room. The spare was sent the log, and exited for want of space.

**Cause.** Only the choice of a partition's holder looked at a node's disk.

**Fix.** A node that is too full for a partition is not made a member either, until it has room.

**An option that lost.** It could be the last choice. But if it then dies of the log, its partitions lose a replica too, and the sequencer has gained nothing.

**Siblings.** A member that fills up keeps its place, as it keeps its partitions. A node whose moves are stuck may still be chosen, since the log comes from the leader, which it reaches.

**Cost.** If every spare is full, a dead member is not replaced, as in a cluster that has no spare.

**Test.** `TestAFullNodeIsMadeNoMemberUntilItHasRoom` in `internal/core/placement`, which failed before. The tester's script and its control pass.
