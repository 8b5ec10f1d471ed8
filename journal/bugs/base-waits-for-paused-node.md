# base-waits-for-paused-node

Status: fixed.

**Found by** the independent test of backups, by a model.

**How it showed.** The follower's node was paused during the first base. The other two served, and the place had nothing to restore for 125 s.

**Cause.** A base was read from one node, with only the two minutes that any command allows.

**Fix.** If a read of the base has waited for 2 s, the follower asks for the lineage, as it does of any node. If that is answered by another node, and the read still waits, the base starts again there. In the case that showed it, the base then came after 9 s.

**What did not work.** A plain limit of 2 s would be wrong: a node sends nothing while it measures a large cluster, or waits for a failover.

**Test.** `TestAFollowerLeavesANodeThatFallsSilentDuringABase` in `internal/cli/transfer` failed before.
