# frozen-disk-hangs-process

Status: fixed.

**Found by** the independent review of the design, by a model.

**How it showed.** With a follower's file system frozen, one GET hung its whole process, `/healthz` included, 2 times of 2.

**Cause.** Each announcement was stored in a mapped file of the data directory. The store blocked in a page fault, where Go cannot preempt it, and the next collection stopped every goroutine.

**Fix.** The file is gone. It kept sent sets for the milliseconds until the log had them.

**Tried, or not built.** A copy in shared memory would leave 272 KiB behind for each node that ever ran on a host.

**Siblings.** The note is mapped too, but lies in shared memory by default.

**Cost.** See [KB16](KB16.md). A file `ledger` that an earlier release left is unused, and can be deleted.

**Test.** `TestNodeMapsNoFileOfItsDirectoryForWriting` in `cmd/readgate`, on a real process.
