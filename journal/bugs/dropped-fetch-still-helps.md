# dropped-fetch-still-helps

Status: open.

**Found by** models that read the fixes to [grounds](own-write-keeps-cancelled-read.md). The second independent test of the fixes to sessions, by a model, found the last history, as `overwrite-forgets-dropped-reread`.

**How it showed.** In four histories a client drops a GET's answer, and a commit that rests on that fetch is accepted. Each shows on three nodes in one process, and is rejected without its trigger. Only the last has been tried on separate processes.

| history | cause |
|---|---|
| A 304 rests on the fetch. While that answer is late, a commit in scope `commit` ends the session's records. The fetch is dropped, and a blind PUT passes. | `State.Late` records the read again without its grounds. A diff takes the same path, but only the 304 has been shown. |
| The fetch has replaced a stale read, and two MCP reads replace it in turn. It is dropped, both are cancelled, and a plan on the stale text passes. | Only a summary is kept of the fetch, and a take-back does not find it there. So nothing stands in for the stale read. |
| A rejection shows a diff from the fetched version. The fetch is dropped at a node that is 200 ms away, and a PUT that echoes the receipt passes. | `View.Echo` removes the fetch before the commit [traces](../roll-call.md#tracing-a-fetch) it, so the commit does not wait for that node. |
| An MCP read replaces a stale read. An append, the fetch, and a PUT or a move of that shard follow. The fetch is dropped, the read is cancelled, and a plan on the stale text passes. | From reading the code: the settled GET discards the record that it replaces, with its grounds. `appendGrounds` then leaves the GET out of the grounds of an overwrite, for its cost, since no notice can undo it. |

**Attempts.** The first three are what is left of [diff-outlives-its-base](diff-outlives-its-base.md), [cancellation-revives-dropped-fetch](cancellation-revives-dropped-fetch.md) and [grounds-are-not-traced](grounds-are-not-traced.md). No further fix has been built.
The second record's event could name the version that it rests on, a summary could keep its fetches as grounds, and a commit could trace the reads that its echo replaces.

**Tests.** `TestLate304RestsOnItsBaseThoughACommitHasEndedItsRecord`, `TestStaleReadCountsAgainIfItsFetchIsDroppedBehindCancelledReads`, `TestOverwriteKeepsAStaleReadWhoseLaterFetchesAreAllUndone` and `TestEchoWaitsForTheSlowNodeThatServedItsBase` in `internal/node`, which are marked as expected to fail.
