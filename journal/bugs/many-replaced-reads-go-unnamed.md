# many-replaced-reads-go-unnamed

Status: fixed.

**Found by** the independent test of the core's rules, by a model.

**How it showed.** With 32 or more replaced reads, a rejection left some unnamed. The next fetch ended them all, and 3 stale retries of 1,200 passed.

**Cause.** A full list lets one read stand for those that it leaves out. That one ended as soon as it had been named, or its shard written.

**Fix.** The list holds 256. Past that, the read that stands for the rest ends only with the whole list, as at a second rejection. It waits for `finalize`.

**Tried, or not built.** With the old limit, that rule alone cost an agent with 33 reads a second attempt, and a test of an honest agent failed. A list with no limit would be copied for each of up to 10,000 fetches, and a session's parts would have no bound in it.

**Cost.** While a node is away, an agent with 256 or more loses two attempts in place of one. A full list takes about 28 KB, which now counts toward its session's memory.

**Test.** `TestRejectionNamesEachOfManyReplacedReads` and `TestReadsThatAFullListHasLeftOutOutlastOneRejection` in `internal/node`.
