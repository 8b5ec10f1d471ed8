# slow-commits-keep-removed-leader

Status: fixed.

**Found by** a model that looked for siblings of [slow-disks-elect-nobody](slow-disks-elect-nobody.md), in a cluster in memory.

**How it showed.** The leader's node was removed while all syncs took 500 ms, or all round trips 400 ms. Under load it still led two simulated minutes later, so the removal did not end.

**Cause.** A leader hands over only to an heir that has its whole log, and orders nothing meanwhile. Raft gives the transfer up after 280 ms. The leader then ordered one more batch before it tried again, so the heir never caught up.

**Fix.** If Raft gives a transfer up while entries have yet to commit, the leader renews it at once, to the voter that is then furthest along.

**An option that lost.** Renewing every transfer for some seconds would stop all requests for that long where an heir refuses, as one does that is itself shutting down.

**Siblings.** A leader that is stopping, or whose disk has stalled, hands over by the same code.

**Cost.** A handover pauses ordering until what is in flight has committed. Where that takes under 280 ms, nothing changes.

**Test.** `TestARemovedLeaderHandsOverThoughCommitsAreSlow` in `internal/node`. Its three cases failed before.
