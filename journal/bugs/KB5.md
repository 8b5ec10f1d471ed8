# KB5

Status: fixed.

**Found by** the models that wrote the code, which noted that nothing scanned for damage. An independent test, by a model, then saw the compactor drop 17 damaged bodies while the node said that none was missing.

**How it showed.** A body that nobody read could decay on one replica after the other, and each node stayed ready.

**Cause.** Bodies were checked only when they were read, and the compactor told nobody of one that failed.

**Fix.** The compactor's finds are reported like [any other](damage-found-by-move-not-repaired.md). Each node also has a scrub (`internal/replica/scrub.go`), which reads all its blobs, rests for 20 s, and starts again.
It takes them in random order, so a node that restarts often still comes to each. It reads at most 1 MiB and 64 blobs a second, so a pass over 100 GB takes at least a day.

**What it does not do.** It reads through the page cache, so it sees damage on the disk only once the cached page has gone. The database's tables and the log have checksums, but no scrub; damage there has the node copy from its peers.

**Cost.** Up to 1 MiB/s of reads on each node, also when idle, and 32 bytes of memory for each blob during a pass.

**Test.** `TestADamagedBodyThatNobodyReadsIsFetchedAgain`, which damages all three copies in turn, and `TestADamagedBodyThatTheCompactorFindsIsFetchedAgain` in `internal/node`. Both failed before.
