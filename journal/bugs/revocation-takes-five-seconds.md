# revocation-takes-five-seconds

Status: fixed.

**Found by** the independent check of a record of clients' requests under faults, by a model.

**How it showed.** While a node was down or cut off, sound nodes gave no answer to a revocation within 5 s, and the client gave up. That was 16 of the 17 violations in a run of 542,036 requests. Every request is promised an answer within 4 s.

**Cause.** The fix of [KB27](KB27.md) made a revocation wait until a silent node no longer trusts its copy of the table, which took 5 s.

**Fix.** A node trusts its copy for 2.5 s, and a revocation has the usual deadline. That leaves room for a failover before the write, and `internal/base/timing` has the relation. If the time runs out all the same the answer is 503,
and a repeat, which finds no such token, now waits for the other nodes too. A shorter trust could have kept a node with slow rounds fetching for ever, so a request now makes do with one fetch that began after it asked.

**Not done.** [The leader checks the token of every change](revoked-token-sets-observe.md), so those need no wait. But a backup that is streaming, or a profile, is shown without the leader.
To drop the wait, every 64 KiB of a stream would need a round of its own.

**Cost.** A node that is cut off answers 503 to issued tokens after 2.5 s, where it took 5 s. That matters only for what it can serve alone. The revocation of an unknown ID takes 2.5 s too while a node is down.

**Test.** `TestARevocationIsAnsweredInTimeThoughTheLeaderIsLost` in `internal/server/httpapi`.
The finder's check then had no failed revocation and no use of a revoked token, in two runs of over 530,000 requests each. Both runs, on a very busy machine, still failed for other reasons.
The first had 11 late answers, of which those that were looked at came from a node that had just started, as in [second-deadline-after-start](second-deadline-after-start.md). The second, after that fix, had one of 4.4 s from such a node, whose cause was not found.
They also had three needless rejections just after a fault, which fit none of the check's cases.
A third run, on a later build and as busy a machine, had no violation in 505,558 requests. In it and in the first, the check missed two of its own 35 doctored records, which was not traced.
