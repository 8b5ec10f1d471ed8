# far-node-misses-first-copy

Status: fixed.

**Found by** the independent test of the register on real processes, by a model. It was never released.

**How it showed.** One of seven nodes was a round trip of 200 ms from the rest, and none was down. A keyed PUT broke off at another node, and its retry at the far one got 200 in 7 of 8 tries: over its session's later write, or on a stale read. Release 9 accepted none.

**Cause.** The leader named the six nodes that had the copy's flag. The commit gave them 150 ms, and none answered in time. Its next claim listed them as asked all the same, so the leader passed it.
To do without one node is sound, since the members have been told what that knows. [The design](../register.md) had not considered that the fault may lie with the node that asks. Release 9 told every node beforehand.

**Fix.** While half of the members or more have been asked and have not answered, the claim does not count them. So a commit without flags passes as quickly as before. One with flags is sent back, and then waits up to a second for most members.
After that one member's word will do, and without any it gets 503. The givers of a fork or a join have no claim, so they always wait.

| option | why not |
|---|---|
| Wait for every node that the leader names | A paused node's flags stay for an hour, and a sender's flags are shared by all clients of a balancer. |
| The leader's verdict brings its own hearsay | A witness may be cut off from the leader alone. The sequencer would also have to read the table of arrivals. |

**Cost.** A flagged commit at such a node takes one more trip. At a round trip of 400 ms that can outlast the request, which gets 503.

**Test.** `TestRetryAtAFarNodeIsDatedByItsFirstCopy`. Its first form passed on the old code: the fetch had been served by a member, for which the commit waited anyway. The tester's script now has 0 of 12 accepted.
