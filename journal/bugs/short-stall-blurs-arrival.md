# A short stall makes a fetch seem earlier than the commit before it

Status: fixed.

**Found by** seed 1351 of `026db7d7`, in a run with no fault but stalls at mutexes.

**How it showed.** An agent's commit was accepted, and it at once fetched a shard from another node, which then stalled for 100 ms. Its next rejection named the read that this fetch should have replaced.

**Cause.** With each verdict the leader tells a node when the positions that it has missed were reached. Past 64 of those it left some out, so that they were a thirty-second of their age apart.
The node had missed 78. The commit's position was left out, so the fetch counted as begun before that decision. That is the safe side, and can only reject.

**Fix.** Up to 512 are sent as they are, which is about the size of a message that has been thinned. After a longer stall the [stated doubt](../../docs/design/delivery.md#how-exactly-a-commits-arrival-is-known) remains.

**Test.** `TestANodeThatHasStalledBrieflyLosesNoMark` in `internal/consensus/protocol`.
