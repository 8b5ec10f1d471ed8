# quick-commits-wait-for-slowest

Status: open.

**Found by** the independent review of quick commits, by a model.

**How it showed.** Three of 24 nodes had no agents, and were paused for about 100 ms in every 200. The median commit that followed its fetch at once went from 34 to 96 ms more than a read, in each of three runs. Other commits did not wait.

**Cause.** A commit within 70 ms of its session's last change needs every node's mark from after its arrival, and asks the nodes that lag. A node is left out only until its next prompt answer, so it is waited for anew in each pause.

**Attempts.** The review's prototype benched a node that kept missing its time. It passed this case, and let 42 of 96 stale retries pass that had been rejected.
That follows from two histories which no other node can tell apart. In both a node is paused for 40 ms, and an agent fetches and at once commits elsewhere. In one it has first sent the same commit to the paused node. A commit that does not wait passes in both.
So the node would have to stop listening. [The register](../register.md#what-lost) says why that was not built.

**Test.** `TestQuickCommitLeavesOutANodeThatKeepsStalling` in `internal/node`, which is marked as expected to fail.
