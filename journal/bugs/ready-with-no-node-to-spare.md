# ready-with-no-node-to-spare

Status: open.

**Found by** a model that compared the promises with the code; see XO4 in [contradictions](contradictions.md).

**How it shows.** A 200 from `/readyz` promises that the next node may be taken down. With one of three nodes down for 10 s, the leader still answers 200. If the third is then stopped, reads get 503.
By the code, a cluster of two does the same with both up. That was not run.

**Cause.** `Node.reasons` has no reason for a cluster that can spare no node.

**Attempt.** A new reason made a node unready while a silent node left the voters, or a partition's replicas, with none to spare. It turned the marked test's answer to 503, and left `/routez` and `/servez` at 200.
On real processes, two of three nodes were killed and one was started again. After 26 s both that were up still answered 503, as they would until the third returned.
It was not kept, since `/readyz` also promises 200 for a node that can serve and has caught up, and released programs rely on that. A script that starts a node and waits for it would hang during an outage.
By the code, `readgate swarm` of version 7 would go on passing over a node that has returned, and a load balancer that checks this path would drop every node when one fails.

**What is left to try.** The two promises need opposite answers in this one state, so one needs a request of its own. Either add a check that is asked before a stop, or keep the reason and have all those programs move to `/routez` first.

**What a user can do.** See in `cluster status` that all nodes are up before stopping one. Run three or more.

**Test.** `TestANodeIsReadyOnlyIfTheNextMayBeTakenDown` in `internal/server/httpapi` is marked as expected to fail. It showed the bug in 30 runs of 30.
