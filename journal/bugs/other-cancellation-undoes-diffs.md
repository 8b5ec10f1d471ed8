# other-cancellation-undoes-diffs

Status: open.

**Found by** the second independent test of the fixes to sessions, by a model.

**How it showed.** An agent read nine diffs of a shard in a row by MCP, and saw every answer. It then cancelled a read of another shard. Its next write got `stale_read` for the first, which had not changed. A whole read got it through.

**Cause.** Since the fix of [diff-outlives-its-base](diff-outlives-its-base.md), each diff inherits the grounds of its base. Past eight, `addGrounds` merges the oldest into one that any notice undoes.

**Attempts.** None was built. To forget the oldest call would let a write pass on a cancelled read, and a higher limit would only move the bug. A fix needs a bounded summary of the merged calls. The earlier fix stays, since it prevents a wrong accept.

**Test.** `TestCancellationOfAnotherCallUndoesNoDiffs` in `internal/node`, which is marked as expected to fail.
