# accept-erases-forgiven-read

Status: open.

**Found by** the independent test of the fixes to retries and lost answers, by a model.

**How it showed.** An agent sent a stale plan to a paused node, fetched, appended to a log without a key, and retried the plan at another node. It was accepted, 3 times of 3.

**Cause.** A commit without a key is not held to the [forgiven read](../roll-call.md#widened), yet its accept ends that read.

**Tried.** Holding commits without a key to it as well rejects the append. But those cannot be retries, so each such rejection is needless, and two tests of honest agents in `rollcall_test.go` failed.
Keeping the read and its renewal past such an accept has not been tried. A decision would have to say whether its commit was held to the read.

**Test.** `TestForgivenReadOutlastsAnAcceptThatWasNotHeldToIt` in `internal/node`.
