# trim-of-busy-shard-never-passes

Status: open.

**Found by** [the independent test of the bounds](../bounds-retested.md), by a model.

**How it shows.** Bob fetches a declared log of 20 lines, and PUTs its last five. Ann adds a line between his attempts. All 30 attempts get `unread_target`, also with `If-Match`, and turns do not help. Release 9 passes the first.

**Cause.** [The guard against omissions](unmoved-put-erases-entries.md) gives way once the session has fetched the very version of its refused PUT again. Any write in between arms it anew.

**Left to try.** Let it give way after a refetch of any version. But a holding does not say why its PUT was refused, so each stale read would then lift the guard. It needs to store that.

**Test.** `TestATrimOfABusyShardPassesAfterAnotherFetch` in `internal/server/httpapi` marks it.
