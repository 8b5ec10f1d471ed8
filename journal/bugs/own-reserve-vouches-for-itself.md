# own-reserve-vouches-for-itself

Status: fixed.

**Found by** the independent check of clients' records, by a model, under rolling restarts. [The journal](../exact-excuses.md) has the trace.

**How it showed.** A parent was rejected for a shard, read it again by MCP, forked a child and joined it. After a node's restart the parent fetched the unchanged shard, and its next commit was rejected for the version that it had long been told of. So was the child's. That cost each one attempt. Release 9 does the same.

**Cause.** The join brought the parent's own [reserve](../undoing.md) back, and the fetch made that a forgiven read. With a witness lacking, a reserve counts if its giver has a forgiven read of the shard. The giver had one: that very reserve.

**Fix.** A giver's own reserves are left out of that question. So the fetch no longer makes a reserve count that would not count without it. Like [reserve-rejects-child](reserve-rejects-child.md), it takes effect at `finalize`, since a forgiven read has no condition before then.

**Siblings.** In a full list of 256 a reserve still loses its condition. A forgiven read in reserve from a third session still counts for the giver's receivers.

**Test.** `TestReserveThatAJoinBringsBackCountsOnlyIfItsGiverCancels` in `internal/node`.
