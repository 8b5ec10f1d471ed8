# kb6-one-copy-for-ever

Status: fixed.

**Found by** reading the docs' caveats, and shown on real processes by the independent test of hosts and membership, by a model.

**How it showed.** `up --nodes 1`, run again with `--nodes 3`, gave three nodes and one copy of everything. The loss of one disk then lost a third of the shards.

**Cause.** The number of replicas is fixed at the founding, where it defaults to the number of nodes if that is below three.

**Fix.** `up` refuses to add nodes to a cluster that would then have fewer copies than a new one of that size, unless the operator gives `--replicas`, or has given it before.
The refusal changes nothing, and says how to get more copies: a backup, restored into a new cluster. `cluster init` always defaulted to three, so there one replica is the operator's own choice.

**An option that lost.** Raising the number in place would be kinder. But a body is acknowledged by a majority of the replicas, and a restarted member's proof rests on the number of voters. Both would have to stay safe while it changes, which is a new protocol.

**Siblings.** A cluster that began with two nodes kept two copies, and so served only while both of a partition's nodes were up. It gets the same refusal.

**Cost.** A script that grows such a cluster must add `--replicas`.

**Test.** `TestAClusterGrowsWithFewCopiesOnlyIfThatIsAskedFor` in `internal/cli/local`. The report's script gave `--replicas 1` itself, so we replaced it with one that does not. That one fails with the earlier build, and passes now.
It emptied no disk, however. The two tests in `cmd/readgate/cluster_copies_test.go` do, after growing from one node by `join` and as `up` advises, and then read all 60 shards.
With `--replicas 1` the report's own steps still lose a third of them, as that flag asks. `TestShardsWhoseOnlyCopyIsLostAreUnavailable` in `internal/node` shows that none is then served wrongly.
