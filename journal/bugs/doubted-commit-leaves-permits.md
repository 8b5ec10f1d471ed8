# doubted-commit-leaves-permits

Status: fixed.

**Found by** the simulation, in seed 40481 at `f7737c3`. It was not shown on real processes.

**How it showed.** In scope `commit`, an agent read a shard, and all nodes lost power. Its next commit waited for a leader, and was accepted. It then overwrote that shard without reading it again, and that was accepted too, against rules 6 and 8.
The shard had not changed, but an agent that starts from scratch had not seen it.

**Cause.** The node could not tell how far the order had come when the commit arrived. An accept retires only the reads from before its span of doubt, so that later ones go on counting. Those also went on permitting a write.

**Fix.** Such a decision names the end of its span. The reads up to there count, and permit nothing.

**Siblings.** A reset already treats the reads that it spares in that way, and now shares the code. In scope `session` an accept retires nothing.

**Cost.** An agent that read during a commit whose arrival was in doubt gets one `unread_target`, and reads again.

**Test.** `TestReadThatACommitInDoubtMayHaveRetiredCountsAndPermitsNothing` in `internal/node`. Its first case failed before.
