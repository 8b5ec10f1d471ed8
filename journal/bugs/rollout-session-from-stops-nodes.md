# rollout-session-from-stops-nodes

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** The rollout guide said to give each node of a running cluster `--session-from address`. Each node then exited with 1, and named the setting that it disagreed with.

**Cause.** [The naming became the cluster's](upgrade-renames-sessions.md), and this row of the guide was missed. The nodes did right.

**Fix.** The guide says to run `cluster set`.

**Cost.** None.

**Test.** Only a page changed, so there is none in Go. The report's script follows the row, and passes now.
