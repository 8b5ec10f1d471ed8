# forgotten-span-hides-stale-reads

Status: fixed.

**Found by** an independent check of recorded histories, by a model.

**How it showed.** A commit that had a stale read got `unread_target`, which did not name that read. It happened 5 times in 1.1 million requests under faults, and 29 to 80 times in runs that stopped and started all nodes under load. The agent fetched only its targets, and was rejected a second time.

**Cause.** Replicas keep ended reads for a second, and only in memory. A replica that has restarted, or copied the session, cannot show all the reads of an earlier span. The gateway then rejected the commit with no look at the reads that were still known. A second copy of the judge, for commits that are pursued after a 503, did the same.

**Fix.** Once no replica can show the whole span, the gateway asks for a partial view, and names the stale reads in it. Only a commit with none gets `unread_target`. The second judge is gone.

**What is left.** A read that the session replaced after the commit arrived, and that every replica has forgotten, cannot be named. Nor can one that an accept in scope `commit`, or a reset, has ended. The commit is rejected all the same. The simulation found this limit at once, and the checker now excuses only such reads.

**Tests.** `TestACommitWhoseSpanIsPartlyForgottenIsToldItsStaleReads` and `TestACommitFromBeforeAllNodesRestartedIsToldItsStaleReads` in `internal/node`, which failed before.
