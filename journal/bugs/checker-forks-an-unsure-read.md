# checker-forks-an-unsure-read

Status: fixed.

**Found by** the simulation: seed 403092 at `692da07d`, with no fault.

**How it showed.** A session's take of a line got 422, and the session was forked. The checker called the fork's next accept stale, though the shard had not been written since before the take.

**Cause.** The checker was wrong. It holds such a take to have perhaps read those lines, with no version or answer. It copied that to the fork as a sure read, and so as one of version 0, which has no lines.

**Fix.** Only a sure read of a part is surely copied, as with whole shards. The others may still justify a rejection.

**Cost.** The checker convicts no fork on a refusal's read. It never did for the other kinds of refusal.

**Test.** `TestATakeThatPassesOverEveryLineHasReadThoseLines`.
