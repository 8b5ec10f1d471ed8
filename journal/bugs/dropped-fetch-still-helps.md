# dropped-fetch-still-helps

Status: fixed.

**Found by** models that read the fixes to [grounds](own-write-keeps-cancelled-read.md). The second independent test of the fixes to sessions, by a model, found the last history, as `overwrite-forgets-dropped-reread`.

**How it showed.** In four histories a client drops a GET's answer, and a commit that rests on that fetch is accepted. Each shows on three nodes in one process, and is rejected without its trigger. Only the last has been tried on separate processes.

| history | cause |
|---|---|
| A 304 rests on the fetch. While that answer is late, a commit in scope `commit` ends the session's records. The fetch is dropped, and a blind PUT passes. | `State.Late` records the read again without its grounds. A diff takes the same path, but only the 304 has been shown. |
| The fetch has replaced a stale read, and two MCP reads replace it in turn. It is dropped, both are cancelled, and a plan on the stale text passes. | Only a summary is kept of the fetch, and a take-back does not find it there. So nothing stands in for the stale read. |
| A rejection shows a diff from the fetched version. The fetch is dropped at a node that is 200 ms away, and a PUT that echoes the receipt passes. | `View.Echo` removes the fetch before the commit [traces](../roll-call.md#tracing-a-fetch) it, so the commit does not wait for that node. |
| An MCP read replaces a stale read. An append, the fetch, and a PUT or a move of that shard follow. The fetch is dropped, the read is cancelled, and a plan on the stale text passes. | From reading the code: the settled GET discards the record that it replaces, with its grounds. `appendGrounds` then leaves the GET out of the grounds of an overwrite, for its cost, since no notice can undo it. |

The first three were what was left of [diff-outlives-its-base](diff-outlives-its-base.md), [cancellation-revives-dropped-fetch](cancellation-revives-dropped-fetch.md) and [grounds-are-not-traced](grounds-are-not-traced.md).

**Fix.** [A fetch ends a stale read for good only with proof](../undoing.md#only-proof-ends-a-stale-read). Without it the fetch keeps that read, as an MCP call does, and its take-back is the notice. That closes the second history, and with it the fourth, where the GET now needs proof. Both wait for version 9.
A 304 or a diff whose record a commit has ended is recorded again as no fetch, since that commit ended its base too. An echo leaves the fetches that it replaces as grounds, so the commit waits for their nodes.

**Two more of the kind.** A session's records of one shard are merged past eight, and the merged one could take its right to write from a fetch that a take-back no longer found. That came from reading the code.
A random test then found the other: a 304 on a GET replaces an older version, the shard is overwritten, and the GET is dropped. The older version stayed replaced. Both are fixed.

**Tests.** The four in `internal/node/droppedbase_test.go`, and those in `internal/core/session/undone_test.go`. Each of the four failed before. The simulation has five plants for them.
