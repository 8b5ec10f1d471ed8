# diff-outlives-its-base

Status: fixed.

**Found by** the independent test of the fixes to grounds, takes and quotas, by a model. The independent test of answers, by a model, found the same for a 304.

**How it showed.** An agent ignored a fetch's answer, and was then sent a diff from that version, or a 304 for it. It cancelled or dropped the first fetch. Its PUT was accepted, and erased text that it had never seen.

**Cause.** The diff or the 304 was recorded as an ordinary fetch, which rested on nothing.

**Fix.** The read's event names the version whose text the answer may leave out, and its record takes the session's fetches up to that version as [grounds](own-write-keeps-cancelled-read.md).
Once one is undone the record permits no write, and a read of version 0 stands in for what it replaced. If they were undone just before the record was made, it is no fetch. This needs version 8.

**What was left.** If a parallel commit ended the record while its answer was late, the read was recorded again without its grounds. That was a case of [dropped-fetch-still-helps](dropped-fetch-still-helps.md).

**Cost.** A needless rejection if the whole content was sent after all, or if the session had two fetches and undoes one. The next fetch gets it through. Such a record keeps up to eight grounds.

**Test.** `rule06-diffs-rest-on-their-bases.txt`.
