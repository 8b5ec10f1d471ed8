# founders-old-disk-founds-again

Status: fixed.

**Found by** the independent test of hosts and their replacement, by a model.

**How it showed.** After a power cut, node 0 came back on a copy from before the others had joined. Two nodes that were no members started before the members did. The three formed an empty cluster, which answered 404 for every shard, and the real members exited.

**Cause.** A sole voter has nobody to hear from, so it led at once. Its only guard was a peer that names a later entry, and a node that is no member forgot that at a restart.

**Fix.** Every node stores that it has seen the cluster formed, and says so in its heartbeats, with how far its partitions have come. The only voter of a cluster that has not formed does not run Raft until another node has called,
and takes either word as proof that its own disk is old. A leader that hears that word, and whose own map has not formed, changes nothing more.

**Attempts.** Comparing the log's indexes alone is not enough. A founder that leads itself writes five entries a second, and soon has the longer log, which also differs from the real one. Hence the wait for a caller.
The founder shows its first map while it waits, and at first its peers took that over. In 3 of 400 seeds with this fault made frequent, they then took the founder at a later address for a replaced host. A node that knows the cluster to have formed now ignores such a map, and its leader: with the map alone ignored, a seed with this bug planted crashed a node that had a leader and no map.

**What is left.** If the first nodes to call are new and empty, and are enough for all replicas, they form a cluster with the copy. That is exactly a first founding: the same directories send the same messages. Any one node of the real cluster that is heard before then prevents it.

**Cost.** A founder that is alone has no leader. It served nobody before either.

**Tests.** `TestTheFoundersFirstDiskFoundsNoSecondCluster`, `TestNewNodesFormNoClusterWithAFirstDiskThatHasHeardOfTheRealOne` and `TestTheFoundersFirstDiskCatchesUpAtALaterAddress` in `internal/node`; the simulation's fault `founder's first disk`.
