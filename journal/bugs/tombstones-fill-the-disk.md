# tombstones-fill-the-disk

Status: fixed.

**Found by** reading the caveats in the docs, by a model.

**How it showed.** A nearly full disk refused only large bodies. Small commits went on, and each key left a tombstone, until a write failed and the node exited. Disks of one size fill together, so the first sign for agents was a cluster that was down, in which nobody could retire an epoch.

**Cause.** Nothing that decides a commit knew of the disks.

**Fix.** A node that has used half of its reserve calls all nodes once a second. Their answers say which have room. If one of its partitions has no majority among those, its next call says so, and each gateway then refuses agents' commits for 5 s. Operators' commits pass. The refusal is no outcome, so the same key works later. The call is new, and waits for version 8.

**What was weighed.** A node could have refused commits by its own disk alone. But a balancer then sends them to the others, and the log fills that disk all the same. The leader could have shed operations, as it does for a long log, but that also stops reads, tokens and the retirement of epochs.

**A bug in the first fix.** It let agents' deletes pass, and advised them. The independent test of that fix, by a model, found `deletes-fill-the-disk`: deleting 349,000 shards of 900 bytes took 36 MiB more, and on smaller disks it made a majority exit. Deletes are now refused like other commits.

**What is left.** Reads are still recorded, and a pruned name leaves a tombstone. So a cluster that is left in this state, with agents that go on opening sessions, fills its disks in the end.

**Cost.** One atomic load for each commit. No message is sent while there is room. Small commits stop 256 MiB earlier than they did. In the simulation's fault that loses the only disk with room, the other disks now report 300 MiB free and not none, so that commits still run during it.

**Test.** `TestCommitsAreRefusedBeforeTheDisksThatAreNeededFill` in `internal/node`.
