# sweep-walks-by-an-old-map

Status: fixed.

**Found by** seed 900838 of the simulation, in a hunt among long runs with groups.

**How it showed.** A node with no partition left still had a blob three minutes after its custody had ended. So its wipe after a purge never ended, and its status said that it may have purged content. A restart would have mended it.

**Cause.** The sweep leaves a blob alone for good while its map gives the node custody. Another worker watched the map, and asked for a new walk once the custody ended.
The sweep was in the middle of a pass, so it began that walk with the map from before, and left every blob alone again. A printout on the same run showed this.

**Fix.** The sweep compares its own successive maps, and asks for the walk itself.

**Test.** `TestTheSweepWalksAgainOnceItsOwnMapEndsACustody` in `internal/replica`. It runs the sweep alone, and so stands for any walk that was asked for too early.
