# rejection-steers-to-outline

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** Under `--parts`, `unread_target` and a stale whole read told a model to read the shard, or its diff. Over MCP either gives the outline, so a model that obeyed got the same rejection again.
Over HTTP, an agent that edited its taken line a second time was sent to a whole read, which traps its session.

**Cause.** Those two messages were older than steering.

**Fix.** For a shard under `--parts` they name the read that helps: the part, or `"whole": true`.

**Test.** `TestARejectionUnderPartsSaysWhichReadHelps` in `internal/server/httpapi`.
