# new-token-on-slow-disks

Status: open.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** With syncs of 600 ms, the first GET with a token that had just been issued got 503 at another node, 6 times of 6. With an older token it took 2.4 s.

**Cause.** An unknown secret needs a fetch of the table that began after its request. A node makes one fetch at a time, so the request waits for the one under way, then for its own, and only then begins its read.

**What is left to try.** Let a fetch for an unknown secret run beside the background one, or have the issuer tell every node before it answers, as a revocation does. Neither has been built.

**Test.** `TestANewTokenWaitsForOneFetchOfTheTableAtMost` in `internal/server/httpapi`, which is expected to fail.
