# empty-session-differs-after-loss

Status: open.

**Found by** the simulation: seed 1659 at `2b98b97`. Seed 2055 ends with the same message, and has not been traced.

**How it showed.** A session had one rejected commit and no read. After two vouches that may lose entries, one replica called it usable and another pruned.

**Likely cause**, read from the code. `replica.applyCutoff` prunes every session that was active before the loss, and `findSession` calls it before it asks whether the record is empty and can be forgotten.
Each replica deletes such records at its own pace. One that had deleted this record sees a new session, and one that still had it sees a pruned one.

**Not tried.** When a loss is applied, store the cutoff that held before it, and spare the empty records that could be forgotten under that one.

**Test.** None yet, but for that seed on that commit.
