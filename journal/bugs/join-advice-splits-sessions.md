# join-advice-splits-sessions

Status: fixed.

**Found by** the independent test of the tools, by a model.

**How it showed.** A cluster was founded with `--session-from address`, and two nodes joined with the line that `cluster init` printed. They named sessions by the fleet's shared login, and accepted stale writes.

**Cause.** Each node had its own flags for naming sessions, nothing compared them, and the printed line left one out.

**Fix.** The four flags are settings of the cluster, stored in the map like `--read-scope`. A node without them uses the cluster's, and one that disagrees exits. So the printed line needs none, and the code that made it is gone.
After its start a node holds agents' requests until it has heard the current settings, since the map on its disk may be old or absent. Operators' paths do not wait, as they must work without a majority.

**Options that lost.** Printing the missing flag mends one line, and no config file. Keeping each node's flags, and refusing to serve unless all agree, leaves no way to add a flag but to stop every node.

**Siblings.** `--mount`, `--tokens` and the TLS flags stay each node's. A node that lacks them refuses the request or serves another shard's name; it never puts a read in another session.
A node without `--tls-client-ca` in a cluster that names sessions by certificate answers `no_session`.

**Cost.** To change one of the four, an operator now runs `cluster set`. A node is ready one round later.

**Tests.** `TestNodesThatJoinHaveTheScopeThatTheClusterWasFoundedWith` in `cmd/readgate`, and `TestNoSessionIsNamedBeforeTheClustersWayIsKnown` in `internal/server/httpapi`.
