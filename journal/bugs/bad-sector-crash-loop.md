# bad-sector-crash-loop

Status: fixed.

**Found by** an independent test of disks and hosts, by a model.

**How it showed.** A node was killed, and reads of its newest segment of bodies then failed with EIO. It exited at every start, and each start set a sound database aside. An unreadable table of the database stopped every start too.

**Cause.** A segment that could not be scanned counted as damage to the database, but setting that aside leaves the bodies where they are. EIO from any other file did not count as damage at all.

**Fix.** When a read stops a node, the node writes that file's name to `UNREADABLE`. The next start reads the whole file. If that fails again, its store is set aside like a damaged one.
A segment of bodies is set aside alone, and they are fetched from peers. With one replica nothing is set aside, and the node does not start until the file can be read.

**The option that lost.** Taking every EIO for damage is simpler. But a disk that is away for a moment, under all nodes, would have them all set their logs aside. An unreadable segment of the log did count as damage at once, and now gets the second try too.

**A first fix that failed.** It passed over an unreadable segment at once; see [one-failed-read-hides-bodies](one-failed-read-hides-bodies.md).

**Siblings.** The manifest, Pebble's options, the count of flushes, the log's high-water mark and `node.json` all stopped every start. A table that only a compaction reads would have stopped the node some time after each.

**Cost.** An unreadable log costs one exit more.

**Test.** `TestABadSectorStopsANodeOnceAtMost` in `internal/node` has eight kinds of file, of which seven failed before. `TestATableThatGoesBadUnderARunningNodeStopsItOnce` and `TestAReadThatFailsOnlyForAWhileCostsNoFile` have the rest.
With the report's script the node was ready at its second start for a segment, a table and the log.
