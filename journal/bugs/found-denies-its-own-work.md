# found-denies-its-own-work

Status: fixed.

**Found by** a test under the race detector, on a busy machine.

**How it showed.** `readgate cluster found` founded a cluster, and said that nothing was changed.

**Cause.** The node that passed the command on gave up before node 0 had answered. The command's next attempt then met a founded cluster.

**Fix.** After a failed attempt, the command says that it may have founded the cluster itself, and where to see the settings.

**Test.** `TestNodesThatAllJoinAreFoundedByOneCommand` in `cmd/readgate` met this once. No test forces it.
