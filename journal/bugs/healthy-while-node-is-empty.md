# healthy-while-node-is-empty

Status: fixed.

**Found by** the independent test of access and monitoring, by a model.

**How it showed.** A follower came back on an empty disk. While it held none of its 256 partitions, the dashboard said `Healthy` and showed every partition `whole`. An operator who waited for that would have gone on to the next disk.

**Cause.** The dashboard judged a node by the bodies that it was missing, which counts only the partitions that it already has. It judged a partition by which nodes answered.
More widely, `/readyz`, `cluster status`, the dashboard and the metrics each had tests of their own, and each left out some case.

**Fix.** A node has one list of reasons, in `internal/node/health.go`, and all of them read it. One reason is that it lacks any partition that the map gives it, or is a second behind on one. The dashboard also gets the numbers of those partitions, and shows them as `degraded`.

**Siblings**, most of them from the design review. Each of these was ignored by at least one of the four, and is now a reason: a member that does not yet vote, a backlogged log, a full log, a nearly full disk, a stalled disk, quarantine,
a leader whose log stands still, and a partition that no node holds. See also [ready-before-restore](ready-before-restore.md) and [haproxy-drops-all-during-rebuild](haproxy-drops-all-during-rebuild.md).

**What is left.** A scrape asks no other node, so `readgate_partitions` counts a partition as degraded for this cause only on the node that lacks it. The shipped alert takes the most over all nodes.

**Cost.** `/readyz` is now 503 on a node whose disk is nearly full, so a rolling restart waits there. `cluster status` asks every node, which takes a second if one is silent.

**Tests.** `TestANodeThatLacksItsPartitionsIsNotHealthy` in `internal/server/monitor`, and `TestTheStatusSaysServingOnlyIfNoReasonSaysOtherwise` in `cmd/readgate`. The report's script passes.
