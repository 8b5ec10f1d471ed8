# slow-disks-starve-blind-writers

Status: fixed.

**Found by** the independent test of the operator's tools and stores, by a model.

**How it showed.** With syncs of 100 ms, about 60 blind commits a second wrote a counter, a log or both. One or two of three nodes answered nearly all of theirs with 503. Version 7 does the same.

**Cause.** A convoy's ticket served only its first rider, and ended when that was placed. The first rider behind it that wrote the other shard had no ticket, so it gave way to those of the other nodes, or found that shard moved.
The convoy broke off there, and placed a few commits in each turn. With slow rounds that is fewer than arrive. The test below shows it under a fake clock with only the log's syncs slowed: 123 of 900 commits failed, and none after the fix, with the leases unchanged.

**Fix.** A convoy has one ticket. Its riders go ahead with the rank of those before them. The first that is sent back takes a ticket at once, and those behind it add their contended shards to that.
Tickets live only in the leader's memory and only ever send commits back, so no message changes.

**What lost.** A longer first lease was the first guess. It would hold up all writers for longer when a gateway dies, and leave the riders without precedence. It was not built.

**Cost.** A ticket may hold up the writers of more shards, still 16 at most.

**Test.** `TestBlindWritersOfTwoShardsGetThroughOnSlowDisks` in `internal/node`.
