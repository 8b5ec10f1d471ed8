# slow-reset-hides-refusal

Status: open.

**Found by** the independent test of the fixes to parallel refusals, by a model.

**How it showed.** A session had fetched a shard. Its reset arrived, an add to the shard got 422, and then the reset was decided. Another session wrote the shard, and a commit that rested on the 422 was accepted.

**Cause.** `keepsReads` knows only of resets that have been decided. The fetch stood for the refusal, and the reset then ended the fetch.

**Attempts.** `keepsReads` was made always false, so that every refusal is recorded. A contract test then got `session_pruned` in place of `unread_target`. It would also cost every such refusal one more round, so it was not kept.

**Cost.** A stale accept, if an agent runs while its session's reset is in flight.

**Test.** `TestARefusalOutlastsAResetThatArrivedBeforeIt`, marked.
