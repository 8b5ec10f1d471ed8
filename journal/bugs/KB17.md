# KB17

Status: open.

**Found by** the authors of observe mode.

**How it shows.** `readgate observed` leaves out what a node had counted before its restart. Its figures for scope `commit` are an estimate for a session whose commits overlap.
Observed writers of one shard get 503 past about 140 commits a second.

**Cause.** Each node counts in memory. Scope `commit` is worked out from the reads since the session's last accept, which overlapping commits blur. Each write of a shard must be made on the one before, and so waits for its round.

**What was considered.** No fix was tried. The counts could be made from the outcomes that replicas store, which is a new table and a new way to sum it. The rate needs several writes of one shard in one round, which changes the leader's check.
No verdict is wrong and no data is lost by either.

**Test.** `TestTheObservedCountsOutliveARestart` in `internal/node`, expected to fail. It shows the first of the three.
