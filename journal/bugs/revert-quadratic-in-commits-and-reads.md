# revert-quadratic-in-commits-and-reads

Status: fixed.

**Found by** the independent test of the fixes to backups and to undo, by a model.

**How it showed.** A session had read 5,000 shards and written one 5,000 times. Its revert took a minute and 750 MiB.

**Cause.** The fix of [revert-misses-paste-in-busy-shard](revert-misses-paste-in-busy-shard.md) downloaded the whole read set of every commit, twice, and kept a pointer for each pair of a commit and a read.

**Fix.** The command asks only how each commit's reads differ from those of the one before, and asks once. A source's readers are the writes from its first read to the end of its last. The same case took 10 s and 73 MiB, in one run on an overloaded machine.

**What lost.** To ask only for the commits after which reads ended: the record does not say which those are.

**Cost.** The node still decodes two read sets for each commit. A node of version 7 sends whole sets, and does not say where a read ends. There, and between two reads of it, a deleted source whose text is no longer kept may hold more shards than it need.

**Test.** `TestARevertCostsCommitsPlusReads` in `cmd/readgate` failed before.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
