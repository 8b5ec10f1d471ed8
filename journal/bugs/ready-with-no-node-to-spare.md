# ready-with-no-node-to-spare

Status: fixed.

**Found by** a model that compared the promises with the code; see XO4 in [contradictions](contradictions.md).

**How it showed.** By `openapi.yaml`, a 200 from `/readyz` promised that the next node may be taken down. With one of three nodes down for 10 s, the leader still answers 200. If the third is then stopped, reads get 503.
By the code, a cluster of two does the same with both up. That was not run.

**Cause.** `Node.reasons` has no reason for a cluster that can spare no node.

**Attempt.** A new reason made a node unready while a silent node left the voters, or a partition's replicas, with none to spare. It turned the marked test's answer to 503, and left `/routez` and `/servez` at 200.
On real processes, two of three nodes were killed and one was started again. After 26 s both that were up still answered 503, as they would until the third returned.
It was not kept, since `/readyz` also promises 200 for a node that can serve and has caught up, and released programs rely on that. A script that starts a node and waits for it would hang during an outage.
By the code, `readgate swarm` of version 7 would go on passing over a node that has returned, and a load balancer that checks this path would drop every node when one fails.

**Fix.** The two promises need opposite answers in this one state, so the second has its own request. `/stopz` is asked of the node that is to be stopped. It answers 200 only if the members, each partition and each group have a majority without that node.
It asks all nodes after the request has come, and counts none that is silent, stopping, stalled or behind. So it also sees a node that died a moment ago. `cluster status` names the nodes that cannot be spared, by the same function.
`/readyz` answers as before, which is what the manual had always said of it. A query on `/readyz` lost, since a node of release 9 would ignore it and answer 200.

**Cost.** A new path. It needs no token, so a node asks its peers at most twice a second for it, and a caller may wait for half a second.

**What is left.** Two operators who ask at once can both get 200. In a cluster of one or two nodes it never answers 200. For cut links, see [stopz-passes-the-only-link](stopz-passes-the-only-link.md).

**A sibling.** Nodes gave the reason `partitions_down` only once the log was over its budget. Until then `/v1/cluster`, `cluster status --json` and `readgate_unwell` lacked it, and the shipped alert on that was silent. It now shows once the leader has missed the replicas.

**Tests.** `TestANodeSaysWhetherItMayBeTakenDown` in `internal/server/httpapi` replaces the marked test, which asked `/readyz`. `TestNodesSayThatAPartitionNeedsThemAndThenThatItIsDown` is beside it.
