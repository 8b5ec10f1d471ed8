# two-restores-mix-under-skew

Status: fixed.

**Found by** the independent test of the fixes to backups, by a model. The test below was written from its description, and the original case was not run again.

**How it showed.** Two runs of a restore began before either had loaded anything, and the second's clock was behind. Both got one floor, so both could load and open.

**Cause.** [A run is named by its floor](two-restores-mix.md), and the floor was the largest time that any run had given.

**Fix.** Each run makes a system shard when it begins, above its time. That commit's position is its floor, which no other can share. A repeated request finds the shard, and gets the same floor.

**Siblings.** By reading, a run that stalled between its check of the floor and its change of the settings could put those on a cluster that another had opened, and report success. The floor is now tested in that change itself, and also once the cluster is open.

**Cost.** One commit and one more change of the map for each run.

**Test.** `TestARunWithASlowerClockStillShutsOutTheOneBefore` in `internal/cli/transfer` failed before.
