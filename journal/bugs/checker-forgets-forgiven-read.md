# checker-forgets-forgiven-read

Status: fixed.

**Found by** the simulation: seed 500418 at `2e27456c`, and seeds 500506 and 500569 at `575a82ca`.

**How it showed.** In a run with faults, a session wrote a shard without a key. Its next commit was rejected for a read of that shard from before the write. The checker called that groundless, or a version that went backward.

**Cause.** Since [accept-erases-forgiven-read](accept-erases-forgiven-read.md), a forgiven read outlasts an accept that was not judged by it, as the manual says. The checker still had every write end the older reads of its shard.

**Fix.** A check that is not strict lets a rejection name such a read, if a fetch of another version can have come between it and the write. A write with a key and no echo still ends it, and so do a reset, an accept in scope `commit`, and any `stale_read` with a fetch of that shard after it.
Any write of its shard ends a refusal's read, unless the session has sent enough requests to fill its list of 32.

**Cost.** The checker cannot see whether a node was left out, so it can miss such a needless rejection in a run with faults. It excuses no accept.

**Test.** `TestAForgivenReadOutlastsOnlyAWriteThatWasNotJudgedByIt` in `internal/verify/check`. The three seeds pass at their commits with this checker.
