# stand-in-sheds-its-agents

Status: fixed.

**Found by** cutting the leader's power under the workload `fleet`, on [twelve servers](../twelve-servers.md).

**How it showed.** After 20 s a gateway took the lost member's vote, and failed `/routez`. Its agents overloaded the other gateways.

**Cause.** Every member of a large cluster was spared, however it had become one.

**Fix.** [A stand-in](../cold-leader.md#a-stand-in) keeps its agents and its partitions.

**Test.** `TestAStandInKeepsItsAgentsAndPartitionsAndDoesNotLead` in `internal/node` failed before.
