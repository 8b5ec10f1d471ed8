# sibling-stales-refusal

Status: fixed.

**Found by** the independent test of parallel calls and connectors, by a model.

**How it showed.** A session sent two adds to one shard at once. One got 422, and the other 200. Its next commit got `stale_read` for its own write.

**Cause.** A write ends the refusals' reads in its view. This one was recorded after the write had arrived.

**Fix.** A refusal's read now has a flag that says it is first-hand, and came from neither a replay nor a join. A later commit excuses such a read if only its own session has written the shard since, with no reset between, and its accept ends the read.
The flag changes no version or position. It needs version 8.

**Failed attempts.** In `e5c813c2` a replay's read was marked by an `AsOf` of 0 instead. That false position [erased a write](replay-hides-older-read.md), and was undone.
Ending the read with the write's own decision would miss a refusal that is recorded after it, and would lengthen every blind commit.

**Cost.** A commit looks such a shard up once or twice more. If another session writes it before the next accept, the read is still stale.

**Test.** `rule12-parallel-writes-answer-facts.txt` in `internal/gateway/testdata`.
