# sibling-stales-refusal

Status: open.

**Found by** the independent test of parallel calls and connectors, by a model.

**How it showed.** A session sent two adds to one shard at once. One got 422, and the other 200. Its next commit got `stale_read` for its own write.

**Cause.** A write ends the refusals' reads in its view. This one was recorded after the write had arrived.

**Attempts.** In `e5c813c2` a later commit excused a refusal's read of a whole shard if only its own session had written that since. A version that a replay tells of after such a write must not be excused, so that read was marked with an `AsOf` of 0. The false position [erased a write](replay-hides-older-read.md), and both were undone. A safe excuse needs a flag of its own in the recorded read, which was not built.
Ending the read with the write's own decision would miss a refusal that is recorded after it, and would lengthen every blind commit.

**Cost.** One rejection. An agent that reads again gets through.

**Test.** `TestAParallelWriteReplacesARefusalsReadOfItsShard`, marked.
