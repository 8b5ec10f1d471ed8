# large-merges-race

Status: fixed.

**Found by** the independent test of limits, by a model.

**How it showed.** With 60 writers, a declared log of 280 KB took 82 lines a second, and 959 KB of each node's disk for each.

**Cause.** A write of over 256 KiB could not ride, and a merge was measured by its whole text. So the writers raced, and staged whole copies for attempts that lost.

**Fix.** A merge rides whatever its size. A convoy stops taking riders once it has merged 8 MiB. In one run each, the log took 219 lines a second and a list 128, at 1 KB or less a line.

**Tried, or not built.** A merge that cannot ride for another cause, such as a search in its session, still races.

**Test.** `TestMergesIntoALargeLogAreStoredAsTheirChanges` in `internal/node`.
