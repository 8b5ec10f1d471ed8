# KB28

Status: fixed.

**Found by** CI, which failed on `TestReadsAndAcceptsNeitherAllocateNorLock` under `-race` on 32 cores.

**How it showed.** A read that ends in `not_found` allocated. The test failed 28 times in 60 under `-race` on 32 cores.

**Cause.** The monitor's counters come in one stripe for each core, and each stripe had its own map from a problem's code to its count, which it copied
when it first met a code. A `sync.Pool` steers a goroutine to its stripe. Under `-race` the pool drops some of what is put back, so the test kept meeting
stripes that had not seen the code. With few cores there are few stripes, and the average of 100 runs rounds down to zero.

**Fix.** The counts by code are no longer striped, so only the node's first answer with a code allocates. The assertion is unchanged, and passed 500 times of 500 under `-race` on 32 cores.
Filling every stripe's map at the start was the other way, but needs a list of all codes, which several packages define.

**Siblings.** Of the three other tests that count allocations, only `delta`'s has a pool on its path, and it is not built with `-race`.

**Cost.** Answers with one code share one atomic counter. Not measured.

**Test.** `TestReadsAndAcceptsNeitherAllocateNorLock` in `internal/server/monitor`.
