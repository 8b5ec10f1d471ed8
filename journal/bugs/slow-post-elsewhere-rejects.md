# slow-post-elsewhere-rejects

Status: fixed. It was in no release.

**Found by** seed 10673, which has no faults. It was one of two failures in 1,200 fresh seeds.

**How it showed.** A session's MCP post took 1.7 s to upload. Meanwhile the session fetched a stale shard again, and committed at another node. That commit was rejected for the read that it had replaced.

**Cause.** A post that has not shown its key could be any commit's first copy, so its node [counts as no witness](../forgetting.md). A commit waited for that key only at the post's own node.

**Fix.** It now asks again until the key has come, or the post is 2 s old. The other way was to let the checker excuse it, but the wait saves a model call.
A roll call does not say whether a post is still coming, so one that has just broken off delays the rejection by as much.

**Test.** `TestACommitWaitsForTheKeyOfAPostAtAnotherNode` in `internal/server/httpapi`.
