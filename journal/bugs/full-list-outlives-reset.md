# full-list-outlives-reset

Status: open.

**Found by** the second independent test of the fixes to sessions, by a model.

**How it showed.** An agent refreshed 32 changed shards, and was reset with one other shard kept. A node was then paused. Its keyed PUT got `stale_read` for the shards whose reads the reset had ended. With 31 it was accepted.

**Cause.** A full list of [forgiven reads](../roll-call.md#widened) lets its entries stand for those that it has no room for. One of those may be of a kept shard, so `spareForgiven` drops none.

**Attempts.** In version 10 the list [holds 256](many-replaced-reads-go-unnamed.md), so the case above passes, and the bug begins there. No cure was built. To drop them would accept a stale plan on a kept shard. To note whether any was really left out would only move the limit by one. A fix needs a bounded summary of the names that were left out.

**Test.** `TestResetThatKeepsAnotherShardEndsManyForgivenReads` in `internal/node`, which is marked as expected to fail.
