# new-token-on-slow-disks

Status: fixed.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** With syncs of 600 ms, the first GET with a token that had just been issued got 503 at another node, 6 times of 6. With an older token it took 2.4 s.

**Cause.** An unknown secret needs a fetch of the table that began after its request. A node made one fetch at a time, so the request waited for the one under way, then for its own, and only then began its read.

**Fix.** Such a fetch now begins without waiting for earlier ones. They begin at least 50 ms apart, and the requests in between share one, so unknown secrets cost the cluster as many reads as before.

**An option that lost.** The issuer could tell every node before it answers, as a revocation does. Every issue would then wait for a node that is down.

**Siblings.** A request that finds the table too old to trust had the same two waits, and takes the same path now.

**Cost.** Without a majority, several fetches wait at once. The one fetch remains, so such a request takes six syncs where others take four, and with the default `--timeout` it gets through with syncs of up to 0.6 s, and not 0.8 s.

**Test.** `TestANewTokenWaitsForOneFetchOfTheTableAtMost` in `internal/server/httpapi`, which failed before. With the tester's script all 6 GETs got 200, within 3.6 s.
