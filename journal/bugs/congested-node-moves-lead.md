# congested-node-moves-lead

Status: fixed.

**Found by** the independent test of the fixes to elections, by a model.

**How it showed.** One node that is no member had a full uplink of 200 or 500 kbit/s. The lead moved among the sound members 7 times in 100 s, with gaps of up to 0.3 s.

**Cause.** A regression of the fix to [leader-cut-from-non-members](leader-cut-from-non-members.md), which took it that whom a member hears does not depend on who leads. Presumably that node's submissions jam only its link to the leader.

**Fix.** A member that has given way does not do so again within five minutes, unless it misses more nodes than it did then. So the lead moves once for each member at most in that time.

**Cost.** If a member with cut links is elected again within those minutes, the nodes that it does not reach wait for the rest of them.

**Test.** `TestANodeThatNoLeaderHearsDoesNotKeepTheLeadMoving` in `internal/node`. The lead moved 15 times in its minute before. The tester's script then showed one move in 100 s.
