# wrong-clock-keeps-trash

Status: fixed.

**Found by** the simulation's first check of [the trash](../trash.md), in one of 36 seeds. No release had it.

**How it showed.** After jumps of the wall clocks, the trash did not empty under a retention of 2 s.

**Cause.** An entry expired only once both log time and the wall clock said so. A node whose clock was a year ahead dated its entries so, and they would have stayed for that year. The wall clock was there for restored entries, whose log time is another cluster's.

**Fix.** Only log time counts, and a restore gives each entry the new cluster's.

**Cost.** Nodes of version 8 do not do that. If they restore a backup that was taken during the upgrade, its entries later expire by the log time of the old cluster, which may be early or late.

**Tests.** The simulation's `expireTrash`, with the fault "clock jump". `TestARestoreStartsAnEntrysTimeAgain` in `internal/storage/trash`.
