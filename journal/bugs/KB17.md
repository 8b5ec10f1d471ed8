# KB17

Status: narrowed, still open.

**Found by** the authors of observe mode.

**How it showed.** `readgate observed` left out what a node had counted before its restart. Its figures for scope `commit` are an estimate for a session whose commits overlap.
Observed writers of one shard get 503 past about 140 commits a second.

**Cause.** Each node counted in memory. Scope `commit` is worked out from the reads since the session's last accept, which overlapping commits blur. Each write of a shard must be made on the one before, and so waits for its round.

**Fix, for the first.** A node saves its count in `observed.json` once a second if it has changed, and when it stops. A start takes it up. That costs a small synced file each second while commits are observed.

**What is left.** A node that is killed loses its last second, and one with a new disk its whole part. Exact counts could be made from the outcomes that replicas store, which is a new table and a new way to sum it.
The rate needs several writes of one shard in one round, which changes the leader's check. Saving the count before each answer would cost a sync, and still miss a commit whose node dies between the decision and the count.
So each of the three needs a new feature, none was tried, and no smaller fix is left to try. No verdict is wrong and no data is lost by any of them.

**Test.** `TestTheObservedCountsOutliveARestart` in `internal/node` has a stop and a loss of power, and failed before. Its kill just after a commit is expected to fail.
