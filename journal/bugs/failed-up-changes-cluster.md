# failed-up-changes-cluster

Status: fixed.

**Found by** the independent test of the commands, by a model.

**How it showed.** `up --nodes 5` failed on a port that was taken. The cluster of three could then no longer be started as three.

**Cause.** Opening the directory wrote the new shape, and the ports were checked afterwards.

**Fix.** `local.Open` only reads. `Run` founds the cluster and records its shape once the ports are free, no node is running on a directory, and the memory and the token's file have been checked.

**Siblings.** A first `up` that failed had founded the cluster all the same. An `up` beside nodes that were started by hand deleted `cluster.json`. Once nodes have been started the new shape stays, even if one fails, since the others may have joined.

**Tests.** `TestAnUpThatFailsHasChangedNothing` in `cmd/readgate`.
