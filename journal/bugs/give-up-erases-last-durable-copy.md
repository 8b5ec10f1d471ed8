# A prompt `give-up-bundles` loses whole partitions

Status: fixed.

**Found by** the independent test of the fixes to groups, by a model.

**How it showed.** A node replayed the log from an old checkpoint up to a lost bundle. The bundles were given up, and the node exited or was killed within seconds. A quarter to a half of all partitions were then gone for good.

**Cause.** A replica counted as stopped by its position in memory. The leader then cut the log behind the replicas that were further, and those were erased as past the give-up. The node started behind the cut.

**Fix.** A node reports that it is blocked only once its disk has all that its replicas have applied, and saves them at once for that. The leader counts no stop of a node that is behind the cut.

**Cost.** The command is refused until that checkpoint is done. After it, a partition may have only one copy until the other replicas have copied it, as before.

**Test.** `TestACrashJustAfterAGiveUpLosesNoPartition` in `internal/node` failed before.
