# quick-commits-wait-for-slowest

Status: open.

**Found by** the independent review of quick commits, by a model.

**How it showed.** Three of 24 nodes had no agents, and were paused for about 100 ms in every 200. The median commit that followed its fetch at once went from 34 to 96 ms more than a read, in each of three runs. Other commits did not wait.

**Cause.** A commit within 70 ms of its session's last change needs a [canvass](../canvass.md), and then asks the nodes that it has missed. A node is left out only until its next prompt answer, so it is waited for anew in each pause.

**Attempts.** The review's prototype had the leader test the marks, and kept such a node left out. It passed that case, but not one in which many nodes seldom stall. It is a new design of the roll call, and has not been built in the product.

**Test.** `TestQuickCommitLeavesOutANodeThatKeepsStalling` in `internal/node`, which is marked as expected to fail.
