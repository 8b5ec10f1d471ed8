# reread-drops-grounds

Status: fixed.

**Found by** the independent test of the fixes to grounds, takes and quotas, by a model.

**How it showed.** An agent with a stale read fetched the shard again by MCP, appended, fetched, and appended or fetched once more. It then cancelled all those fetches. Its plan on the stale text was accepted.

**Cause.** After the first append only that record's [grounds](own-write-keeps-cancelled-read.md) knew of the stale read. The next fetch kept the record among those that it had replaced, but what came after kept only their versions.

**Fix.** A summary of replaced records keeps their grounds. A write inherits those of their grounds that may have replaced a stale read.

**Cost.** A needless rejection if only the earlier fetch is undone, after a write that rested on the later one.

**Test.** `rule05-grounds-outlast-a-reread.txt`.
