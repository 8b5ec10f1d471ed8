# own-write-keeps-cancelled-read

Status: fixed.

**Found by** the independent test of the core, by a model, at `884f4ed1`.

**How it showed.** An agent fetched a shard, appended to it, and then cancelled the fetch or reset its connection. Its next write of the whole shard was accepted, and lost text that it had never seen.

**Cause.** Under rule 5 the append's record took the place of the fetch's, with no trace of it. The notice or the take-back found nothing to undo.

**Fix.** A record that a decision makes keeps the fetches that it rests on, as its grounds: each one's position and call, and the oldest stale read that it replaced. When one is undone the record permits no write, and that read counts again.
A decision now says from which shard's text each write was made. All this needs version 8.

| record | rests on |
|---|---|
| of an append, add, edit, insert or patch, or of a part that these advance | the fetches that it supersedes, and their grounds |
| of a copy or a move | those of its source |
| of an echoed diff | those of the reads that the echo replaces |
| of a PUT or a delete | only a cancellable fetch that replaced a stale read. The session knows that text by itself, so a plain GET and PUT store nothing more |

**Not chosen.** The record could have taken over the one fetch's call and replaced reads. But with two fetches whose delivery only a sent set shows, a replica cannot tell which of them the write rested on. So any of its grounds undoes it.

**What it left.** A commit that rested only on such a record did not trace the fetch to a slow node. It held a roll call only if a notice could undo the record, or its session had been active in the last 4 s. See [grounds-are-not-traced](grounds-are-not-traced.md).

**Cost.** A needless rejection if a session had two fetches of a version, and undoes one after its write. Past eight grounds the oldest are merged, and any notice undoes those.

**Tests.** `rule05-writes-rest-on-their-fetches.txt` and `TestNoWriteOutlivesTheFetchesThatItRestsOn`. The checker now allows such a rejection: `TestOnlyAWriteThatRestsOnADroppedFetchLosesItsRight`.
