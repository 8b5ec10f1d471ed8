# lone-node-counts-all-up

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** All nodes were stopped, and one was started. Its metrics counted every node as up, and every partition as whole.

**Cause.** A node counts as up unless the leader has called it silent, and no leader had said anything. A node that lost its leader kept the last word of it in the same way.

**Fix.** Without a leader a node leaves out `readgate_nodes` and `readgate_partitions`, as it does the term.

**Not done.** Counting all others as down would be as false on a node that is only cut off, and would fire the alert for partitions without a majority.

**Siblings.** `cluster status` already says `unknown`, and the dashboard asks each node.

**Cost.** Those two series have gaps. `readgate_has_leader` is 0 for as long.

**Test.** `TestANodeWithNoLeaderDoesNotSayWhoIsUp` in `internal/server/metrics` failed before.
