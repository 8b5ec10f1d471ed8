# restart-rejects-forked-session

Status: fixed. A cluster gets the fix with version 9.

**Found by** seed 910177 of the simulation at `7a78ec15`, one of 300 fresh ones.

**How it showed.** A session was made by a fork, and did nothing else. Its only node was killed and started again. The session's first commit came before the node had a leader,
and created a shard. It got `unread_target`, though no read was stale and the shard did not exist.

**Cause.** A node that has just started cannot place a request in the order, so the commit was judged from before the fork. A stored session keeps no reads that have ended.
A small one also kept no note of when the last had ended, and so assumed that its last change had ended one. The view from before the fork was taken to be incomplete, which rejects.
A first fetch had the same effect, but the checker excuses that, since it cannot tell whether a fetch ended a read.

**Fix.** A small session's record now has its floor, the position from which its views are whole, as a large one's already did. It is left out where it equals the old assumption.
So this also spares the commits of sessions that have only fetched.

| not chosen | why |
|---|---|
| Let the checker count a fork as activity, which is one line. | The rejection is needless, and the checker would have learned an excuse. |
| Mark each copied read with the floor before it, as a refusal's read is marked. | That is a second special case, and a copy's record has no field that tells it from a failed fetch's. |

**Left to do.** Once no cluster speaks version 8, `IntactSince` and the mark on refusals can go.

**Test.** `TestARestartRejectsACommitOnlyIfItsSessionHasLostARead` in `internal/node`. Its fork and its first fetch failed before.
