# single-node-manifest

Status: fixed.

**Found by** the independent test of consensus and restarts, by a model.

**How it showed.** With one bit flipped near the end of Pebble's manifest, a single node started, deleted the table that had its newest commits, and gave 503 while its status said "Serving".
A manifest cut in half, a missing marker and a missing `partitions/` did the same.

**Cause.** Pebble takes damage at the end of its manifest for a torn write, opens at the version before, and deletes the tables that this does not name. It takes a missing directory for a new database.

**Fix.** Each flush of checkpoints raises a count in the database, and then stores that count in the file `partitions.flushes` beside it, before the leader hears that the log may be cut.
A start first opens the database read-only. If its count is below the file's, it is damaged, and nothing has been changed. A node with peers then sets it aside, and any other exits.

**An option that lost.** Comparing the checkpoints with the log's first index, as the report suggested, needs no new file. But a node that is no member has no log, and with one replica it holds the only copy too.

**Siblings**, from the design review's reading of Pebble:
- `logger.Fatalf` returned once the node was closed, though Pebble assumes that it never does. A failure during a stop could have let it go on for a moment. In the program it now never returns. No test shows this one.
- Pebble panics if it cannot sync its directory after moving a marker, which the simulation found. The node now exits and names the error (`TestStartGivesUpOnAFailedSyncOfAnyDirectory`, which panicked before).
- Every background error stopped the node, also a want of descriptors, which can strike all nodes at once. That one is now logged and tried again (`TestAFlushOutlastsAWantOfDescriptors`). A full disk still stops the node, as documented.
- Pebble's own check for a stalled disk is off when it is given a file system. The node has its own: see [leader-disk-stall](leader-disk-stall.md).
- The memtable's size had no cap: see [large-memory-no-start](large-memory-no-start.md).
- Running without Pebble's write-ahead log rests on each flush keeping a prefix of whole batches, which Pebble does not promise. We left that as it is. The simulation cuts the power between writes, and tests it in that way.

**Cost.** One more small sync for each round of checkpoints, and one more opening of the database at a start. A directory of an earlier format has no count until its first round.
With peers, such damage now costs a copy of all partitions, where the log was sometimes enough.

**Test.** `TestTheOnlyCopyIsNeverSetAside` in `internal/node` has all four kinds of damage, and checks that the database's files are unchanged. The node started before the fix. The report's script passes.
