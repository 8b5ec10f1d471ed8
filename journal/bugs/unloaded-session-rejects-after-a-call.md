# unloaded-session-rejects-after-a-call

Status: fixed.

**Found by** the simulation, with every seed made to run without faults: seeds 6 and 17. Only one seed in twenty is checked strictly otherwise.

**How it showed.** An agent read through MCP and committed at once. It got `unread_target`, even for a take or a new shard, though its session had done nothing meanwhile. The node was short of memory. No stale commit could be accepted that way.

**Cause.** A session that is unloaded stores a floor, before which it gives no view. With an MCP call among its reads, that was the position of its last event.
The read's receipt is an event, and is often logged after the next commit has arrived. That commit's view was then partial.

**Fix.** The floor only has to cover the late answers that a cancellation may bring back. Each of those is a change, so the session's last change does, with the ends of its reads.

**Test.** `TestACallsReceiptDoesNotRaiseTheStoredFloor` in `internal/core/session`.
