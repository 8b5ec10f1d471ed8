# two-locks-never-taken

Status: fixed.

**Found by** the independent test of the new reads, by a model.

**How it showed.** An agent tried in turn to create two locks, and never fetched. Once both were free, each create got `stale_read` for the other, for ever.

**Cause.** [A refusal's read](refusal-is-no-read.md) counted for every commit that did not write its shard.

**Fix.** The read of an `unread_target` keeps the digest of the refused request, when that was first sent, and when the session first heard of the shard. A request that is repeated unchanged is not held to such a read from after its first copy.
So the earliest request always passes, and its accept clears the way for the next. The other reads stay, for any new plan.

**Tried on paper.** Exempting every write of a refused shard would accept this: a lock is refused, a note that says "the job is taken" is refused too, both shards are deleted, and the note is sent again.
That history also looks the same as an agent that repeats only its second lock, or changes its content each time. Those must fetch what `stale_read` names, as must one that repeats two writes which each got a 422.

**Cost.** About 30 bytes in each such read.

**Tests.** `rule01-refusals-are-reads.txt` in the gateway's scripts, and the checker's `TestARefusalIsARead`.
