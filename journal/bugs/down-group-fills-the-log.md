# down-group-fills-the-log

Status: open.

**Found by** a run of faults on six real nodes, with `--groups 2` and `--log-budget 4MiB`.

**How it shows.** Three nodes are killed that are all the holders of one group, and all the replicas of half the partitions. The other partitions are served until the log has twice its budget, and then everybody gets 503 with the reason `log_full`.
It ended when the three were started again. Every confirmed write and recorded read was there.

**Cause.** The leader [copies the down partitions' events forward](../short-partitions.md) from its feed, which needs every bundle since the cut. The last bundles of that group are only on the nodes that are down, so the copy never ends.
The earlier test turned groups on only after the loss.

**Fix.** None. The copy could name such a bundle in place of its events, but holders would then have to keep bundles from behind the cut.
Deletion, the replacement of holders and purges all rest on their never doing that, and a slip in one would lose commits. It would also help only if the other replicas had every bundle when the holders went. Under load they mostly stop at the last one anyway.

**What is left.** A cluster has groups only from 40 nodes, unless they are asked for. It then takes the loss of three particular holders at once, and of a partition's majority that cannot be rebuilt.

**Test.** `TestAPartitionThatIsDownWithAWholeGroupStopsNoOther` in `internal/node`.
