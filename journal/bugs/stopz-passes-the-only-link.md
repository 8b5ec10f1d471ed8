# stopz-passes-the-only-link

Status: fixed.

**Found by** the independent test of [the fix that added `/stopz`](ready-with-no-node-to-spare.md), by a model. No release had it.

**How it showed.** The link between the two followers of three was cut, and all three served. The leader's `/stopz` answered 200. After it was stopped, both others answered 503 to every read: 2 runs of 2.

**Cause.** A peer counted as working if the node that was asked could reach it. Nothing asked whether those peers reach each other.

**Fix.** Each node's report lists the nodes that it has just heard. A node can be spared only if some other member could lead: it must be in touch, both ways, with each majority that works now, leaving that node out.

**A sibling.** A replica that answered the survey, but was cut off from the members, counted for its partitions. It no longer does.

**Cost.** The list waits for `finalize`. Until then a cut link shows only if it leaves a node with no leader, or hides one from the node that is asked.

**What is left.** A node at either end of a cut link has no report from the other end, so it answers 503 though it could be spared. `cluster status` at the node between them is exact.
Nodes that are no members send each other no heartbeats, so a cut between two such replicas is seen only by those two.

**Tests.** `TestTheOnlyMemberThatReachesTheOthersMayNotBeTakenDown` in `internal/server/httpapi`. For the sibling, `TestNodesSayThatAPartitionNeedsThemAndThenThatItIsDown`.
