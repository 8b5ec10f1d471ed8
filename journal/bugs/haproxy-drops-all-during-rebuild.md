# haproxy-drops-all-during-rebuild

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** One node of four was lost. While its partitions were rebuilt over a slow network, the shipped HAProxy had "no server available" and answered 503, though every live node served whoever asked it.

**Cause.** `/routez` was `/readyz`, which means that another node may be taken down, and so waits for incoming partitions. A lost node's partitions go to all the others at once.

**Fix.** Each of a node's reasons has an effect. `/routez` fails only for those with which agents are better off elsewhere, and copying is not one: the node asks its peers for what it lacks.

**An option that lost.** Listing the nodes again as HAProxy's `backup` servers would have mended one proxy, and left every other load balancer with the same answer.

**Siblings.** A member that has yet to vote, a nearly full disk and a backlogged log keep a node from being ready, and no longer from being routed to. `/routez` also gave a round of the log only 1 s, so a slow cluster lost all its nodes. It allows 3 s.

**Cost.** A node that has come back empty gets agents while it copies, and serves them more slowly.

**Tests.** `TestNodesServeButAreNotReadyWhileTheyRebuildAnother` in `internal/node`, and `TestLoadBalancersAreTurnedAwayFromANodeThatIsSparedOrCannotServe` in `internal/server/httpapi`. The report's script passes.
