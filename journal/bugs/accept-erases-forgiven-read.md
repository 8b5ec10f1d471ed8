# accept-erases-forgiven-read

Status: fixed.

**Found by** the independent test of the fixes to retries and lost answers, by a model.

**How it showed.** An agent sent a stale plan to a paused node, fetched, appended to a log without a key, and retried the plan at another node. It was accepted, 3 times of 3.

**Cause.** A commit without a key is not held to the [forgiven read](../roll-call.md#widened), yet its accept ended that read.

**Tried.** Holding commits without a key to it as well rejects the append. But those cannot be retries, so each such rejection is needless, and two tests of honest agents in `rollcall_test.go` failed.

**Fix.** An accept ends the forgiven reads only if it was judged by them, or if its roll call missed nobody. Any other accept says in its decision that it spares them.
It also spares the memory of a rejection, or an agent that logs each rejection before it fetches would never get through. That [went too far](spared-rejection-outlives-accepts.md) at first. A keyed commit asks the other nodes for as long as its session has such reads.
In scope `commit` every accept still ends them, since it retires all reads.

**Cost.** A session that has only committed without keys keeps such a read. Its first keyed commit is rejected once if a node is away or has restarted since.

**Test.** `TestForgivenReadOutlastsAnAcceptThatWasNotHeldToIt` and `TestForgivenReadThatAnAcceptSparedRejectsNothingWhileAllNodesRun` in `internal/node`.
