# declared-shard-shown-as-a-diff

Status: fixed. It was never released.

**Found by** the simulation.

**How it showed.** A rejection showed a declared list as a diff, where an agent that can only PUT whole texts needs all of it. It would have lacked the marks of offers too. No verdict was wrong.

**Cause.** The gateway took a shard for declared if the stale read had a holding. Some reads have none: one from before the declaration, or one that an echo has made when the session had no other read of the shard left.

**Fix.** It also asks the cluster's settings.

**Test.** `TestARejectionShowsADeclaredShardWholeThoughItsReadHasNoHolding` in `internal/node`.
