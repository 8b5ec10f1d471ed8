# late-restore-batch

Status: fixed.

**Found by** the independent test of the operators' tools, by a model.

**How it showed.** A restore hung on a paused node and was run again on another. The cluster opened and an agent wrote a shard. The paused node then woke, and put the backup's content back.

**Cause.** Whether the cluster still awaited its backup was asked once, of the node's own map. The batch's commit claimed nothing about that, so the sequencer placed it whenever it came.

**Fix.** Every commit already claims the version of the rules that it was judged by. Opening a cluster, and lifting its quarantine, now raise that version, and the gateway refuses a restore's commit
when its map shows an open cluster. So a batch that was judged on an old map is sent back, judged again, and refused.

**Not done.** Writing only shards that are at version 0 would also do, but a condition cannot tell a deleted shard from one that never was, and the next rule about restores would need its own trick.

**Siblings.** The operators' other routes ask the node's own map whether the cluster is open. That can only be too strict, since a cluster never closes again. A late batch's keys are spent already, so they change nothing.

**Cost.** None. The count of observe mode starts anew at each of the two steps, as after any change of the settings.

**Test.** `TestALateBatchOfARestoreIsRefusedThoughItsNodeThinksTheClusterClosed` in `internal/cli/transfer`.
