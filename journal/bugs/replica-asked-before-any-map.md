# replica-asked-before-any-map

Status: fixed.

**Found by** the simulation.

**How it showed.** A node had just set its damaged files aside and started again. The audit asked its store for a shard's horizon, and the process panicked.

**Cause.** The store looked the shard's partition up in the map, and a node on an empty disk has none until it has heard from its peers. Only the audit is known to have asked so early.

**Fix.** A store without a map has no replica of any shard. That is in the look-up which such questions share.

**Test.** `TestANodeWithNoMapHoldsNoShard` in `internal/replica`.
