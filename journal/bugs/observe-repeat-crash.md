# observe-repeat-crash

Status: fixed.

**Found by** the independent test of the read rules, by a model.

**How it showed.** In observe mode, a commit was sent to one node and then again to another with the same `Proxy-Idempotency-Key`, as both shipped proxies do
when they lose an answer. The second node exited with a nil pointer dereference. The proxy took that for another lost answer and tried the third.

**Cause.** All copies of a proxied request share one request ID, so that the client, who sent it once, is told of no replay. `endObserved` took "not a replay" to mean
"this request judged the commit", and counted its findings. A copy that finds its key's outcome is never judged, so it has neither findings nor rules.

**Fix.** A commit is counted only if this request has findings.

**Siblings.** The other steps after a commit's outcome are `report`, which already asks whether it was judged, and `crowd`, which runs only for a judgement that was placed.
A second test repeats every kind of commit, accepted, rejected and refused, under each of the cluster's rules. It found nothing more.

**Cost.** None. Two copies that are judged at the same moment on two live nodes are both counted in the report of observe mode.

**Tests.** `TestARepeatOfAnObservedCommitIsAnsweredAndCountedOnce` and `TestEveryKindOfCommitCanBeRepeatedUnderEveryRule` in `internal/server/httpapi`. Without the fix the test's process dies.
