# second-restore-reuses-versions

Status: fixed.

**Found by** the independent test of the operators' tools, by a model.

**How it showed.** The backup of a restored cluster was restored twice. Both clusters began at the same position, so a session saw a version go backward.

**Cause.** A restored cluster began at the larger of a clock's reading and the backup's position plus 2^44. Once a cluster's positions came from that clock, the sum was 51 days ahead of it, and the clock no longer separated two restores.

**Fix.** The floor is the clock's reading and nothing more. The clock counts 4,000 positions a millisecond, so no cluster catches up with it, and any later restore begins higher, whichever backup it loads.
Its zero has moved a year back, which puts it above the clusters that release 6f358d0 placed ahead of it, for up to seven restores in a row. Only if the backup's position or time is ahead of the founder's clock
is the floor the backup's position plus 2^44, plus the time since the backup.

**Not done.** Adding both the gap and the time since the backup in every case mends the reported order, but not a fall back to an earlier backup. No rule can both add a gap to every backup and keep every order rising:
the founder of an early backup's cluster cannot know how many restores have happened since.

**Cost.** The backup of a restored cluster is no longer restored 2^44 above its position. It is restored above all that the old cluster can have used, if the founder's clock is right.
A clock that is wrong, and yet later than the backup, goes unnoticed.

**Test.** `TestVersionsRiseAcrossEveryOrderOfRestores` in `internal/cli/transfer`.
