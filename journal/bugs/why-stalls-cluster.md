# why-stalls-cluster

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** With no fault, `readgate why` for a session that had read 64 hot shards stopped all agents for 1.3 to 2.6 s. The shards had 5 million kept versions, which is under half of the default history.

**Cause.** A shard's history was decoded whole under the replica's lock, for which the log waits, and only then cut to 10,000 versions.

**Fix.** It is read from the newest version back, and only as far as the limit. The lock is given up after every 256 revisions.
That alone left waits of 0.24 to 0.45 s in the same script, since `why` still asked for 10,000 versions of each shard. It now asks for the ten that it shows, and `import` for one. The longest wait was then 0.01 s.

**Siblings.** A page of a backup or an export passed over every kept version of its 128 shards under the lock, and now seeks the one that it needs. The sweep is [restart-sweep-quadratic](restart-sweep-quadratic.md).
Two walks are left as they were, by reading. Rule 12's goes back only over the session's own writes since its commit arrived. The one that warms a replica after a start reads without the lock, and takes it for one comparison of each version with the current ones.

**Cost.** A backup makes two seeks for each shard.

**Test.** `TestAQuestionAboutAShardCostsNoMoreForALongerHistory` in `internal/replica`, which failed before for both the history and the page.
