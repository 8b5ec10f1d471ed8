# slow-commit-loses-its-reads

Status: fixed.

**Found by** the independent tests of the new reads and of operations, by models.

**How it showed.** Of 40 parallel edits by one session, some got `unread_target` for a shard that had just been fetched. On slow nodes, blind commits got it too.

**Cause.** A commit is rejected if replicas no longer know the reads at its arrival. They forgot those too soon, in two ways.

1. They kept a replaced read for a second, and a slow commit took longer. A script gives the blind commit's answer so. The run that first showed that one was not traced.
2. A checkpoint evicted an active session that was larger than its own partition's share of the memory. Read back, such a session may have no earlier view.

**Fix.** A session keeps its last 256 replaced reads for 5 s, which outlasts a commit that is answered in time. Reads that a reset or scope `commit` has retired are still kept for a second, since every commit of that scope retires some.
And an active session may use what the node's other partitions have left of the budget.

The first change alone did not fix the parallel edits. On 15 new clusters of each build, a session with 9,000 reads sent 14 bursts of 40. With only that change, 10 of the 210 bursts had rejections. With both, none had.

**Cost.** Up to 256 more records in memory for an active session. If other partitions then fill their own shares, sessions can take up to twice their budget until the next checkpoint.

**Tests.** `TestACommitThatWaitsForSecondsBesideItsSiblingsIsAccepted` in `internal/node` and `TestAnActiveSessionMayTakeMoreThanItsReplicasShare` failed before.
