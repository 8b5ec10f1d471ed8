# empty-mark-passes-in-new-cluster

Status: fixed.

**Found by** the simulation's audit of skipped roll calls, in seed 4100352 of `a5415008`.

**How it showed.** A retry waited 2.5 s at a node that was cut off. That node then became the leader, and placed the commit before any other node had reported. One of those had heard of its first copy.
The commit was rejected for another cause, but a stale retry could have passed. It was not shown on real processes.

**Cause.** Marks are compared in log time, which stands still in an outage. The cluster had had 1.5 s of it, so the commit's arrival was put at -1.1 s.
A node that has not looked has the mark 0, which is later. So it counted as having looked, and the claim was checked against a register that lacked its flags.
That takes a request that has waited for longer than the cluster has had a leader in all, and so only a cluster's first seconds.

**Fix.** `ceiling.at` returns no time below 0. Such a request now waits for a real mark, or asks the node.

**Siblings.** Both times that a mark must pass come from that function. `Report.Awaits` already had a lower bound, and `floors.at` has one.

**Cost.** None after those first seconds.

**Test.** `TestAMarkWithNoLookPassesNoRequestFromBeforeLogTimeBegan` in `internal/gateway/rollcall`.
