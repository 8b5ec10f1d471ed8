# convoy-append-stales-own-read

Status: fixed.

**Found by** the independent test of parallel commits, by a model.

**How it showed.** A session fetched a log of 315 KB and appended to it, while an earlier append of its own was on its way. Its next commit got `stale_read`, by itself. With a small log it passed.

**Cause.** A blind write that follows its session's own write moves that read on, by a sequel in its decision. A rider made none, and every blind write to a large shard rides.

**Fix.** A rider makes a sequel whenever its base is newer than its arrival, unless it may be from before a reset. The session's replicas use it only if the session wrote that base, so the convoy need not know who did.
A rider behind another does not know its base's position, and gives the distance from its own. That is a form of version 8, so until `finalize` only the first rider on a shard has a sequel.
Keeping such commits out of convoys was the other way. It would miss a sibling that is placed while the rider waits, and would put one session's parallel appends in the slow queue.

**Cost.** A rider's decision has the names of the shards that it writes blindly.

**Test.** `TestAReadMovesOnWithItsSessionsAppendToALargeShard` and `TestAReadMovesOnWithItsSessionsAppendsInOneConvoy`.
