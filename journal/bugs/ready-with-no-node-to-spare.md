# ready-with-no-node-to-spare

Status: open.

**Found by** a model that compared the promises with the code; see XO4 in [contradictions](contradictions.md).

**How it shows.** A 200 from `/readyz` promises that the next node may be taken down. With one of three nodes down for 10 s, the leader still answers 200. If the third is then stopped, reads get 503.
By the code, a cluster of two does the same with both up. That was not run.

**Cause.** `Node.reasons` has no reason for a cluster that can spare no node.

**What is left to try.** Add a reason that makes a node unready while the voters, or a partition's replicas, can spare none. It must not hold back `/servez`, or the start of a cluster of one or two nodes. No fix has been attempted.

**What a user can do.** See in `cluster status` that all nodes are up before stopping one. Run three or more.

**Test.** `TestANodeIsReadyOnlyIfTheNextMayBeTakenDown` in `internal/server/httpapi` is marked as expected to fail. It showed the bug in 30 runs of 30.
