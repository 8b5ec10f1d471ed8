# turns-keep-waiters-that-have-gone

Status: fixed.

**Found by** an independent test, by a model.

**How it showed.** A waiter that a new keeper had restored from a ticket was never forgotten, if its held read was of an input and it sent no more. And until the next census, a shard stayed kept for a waiter that had turned to other shards.

**Cause.** A ticket names only the shards that are written, so that read counted as a watcher's, and the step ended before the waiter was listed. A loss changed a waiter's claims without telling the shards.

**Fix.** Restoring a waiter lists it, and a loss gives up the shards that it no longer writes.

**Tests.** `FuzzQueues` in `internal/gateway/turns`.
