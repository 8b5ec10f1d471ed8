# damage-found-by-move-not-repaired

Status: fixed.

**Found by** the independent test of replicas, by a model.

**How it showed.** A node had ten damaged bodies, and a peer with a new disk asked for them. It logged `dropping a damaged blob` ten times and never fetched them again. It said that no body was missing, and was ready.

**Cause.** The blob store dropped a damaged blob for whoever read it, and told only that reader. Of its three readers, only a request for content told the replica.

**Fix.** The store reports each loss itself (`blob.Options.Lost`), and the read's own handling is gone. The replica looks up which version names the blob, current or old, and counts it as missing.
If the partition is still being loaded, the report waits for it.

**Siblings.** The compactor dropped bodies in the same way ([KB5](KB5.md)), and errors of the disk were not taken for damage at all ([unreadable-body-crash-loop](unreadable-body-crash-loop.md)).
A body that no replica had was asked for every 25 ms, in silence. The pause now doubles up to 2 s, and the log names the shard once. `readgate rm` then clears it; a large `put` does not, since it wants the old content for a delta.

**Cost.** A node is not ready while it lacks a damaged body.

**Test.** `TestADamagedBodyThatAPeerAsksForIsCountedAndFetchedAgain` and `TestAShardWhoseOnlyCopyIsDamagedIsNamedAndCanBeDeleted` in `internal/node`. Both failed before. In the report's script all ten bodies came back.
