# A replica that is short of memory evicts the sessions that are committing

Status: fixed.

**Found by** a run of the simulation with five times the usual searchers, and no faults.

**How it showed.** An append, which needs no read, got `unread_target` after 0.7 s. The documents say that replicas keep replaced reads for a second. No accept was wrong.

**Cause.** After a checkpoint a replica kept its sessions in the order in which they had come into memory, until their budget was spent. So it kept those that had been idle for up to 3 s, and evicted the newest.
A stored session lacks the reads that have ended. A commit that was in flight could then not be shown the reads at its arrival, and was rejected.

**The wrong guess.** The strict check takes it that no such eviction happens with 16 MiB. That was taken for the check's mistake, and the searchers were made to open fewer sessions.
But the memory was enough for the last second's sessions, and had gone to others.

**Fix.** Sessions that were active in the last second have the first claim on the budget, which is as large as before. If those alone exceed it, some are still evicted, and their commits may be rejected. The check is unchanged, and half of the searchers' bursts now open a session for each write.

**Test.** `TestIdleSessionsAreEvictedBeforeOneWithACommitInFlight`. The simulation was also run with eight times the searchers on one node of 16 MiB, with no faults.
Two of three seeds failed before the fix, with 21 rejections that had no grounds, and none of the three failed after it.
