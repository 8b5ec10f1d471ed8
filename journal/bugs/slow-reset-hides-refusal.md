# slow-reset-hides-refusal

Status: fixed.

**Found by** the independent test of the fixes to parallel refusals, by a model.

**How it showed.** A session had fetched a shard. Its reset arrived, an add to the shard got 422, and then the reset was decided. Another session wrote the shard, and a commit that rested on the 422 was accepted.

**Cause.** `keepsReads` knows only of resets that have been decided. The fetch stood for the refusal, and the reset then ended the fetch.

The same held for an `unread_target` after a HEAD, a wrong `version`, an edit that did not fit its parts, an `out_of_bounds` and a line's `nothing_to_take`.

**Fix.** Each of those answers is now logged, marked as implied. The session holds the fact for a minute, in which it counts for nothing.
A reset that arrived before it, and that ends the read which implied it, makes it an ordinary refusal's read. The fact becomes one at once if that read has already gone, or if the session holds 64. This needs version 8.

**Failed attempt.** `keepsReads` was made always false, so that every refusal is a read at once. A contract test then got `session_pruned` in place of `unread_target`.

**Cost.** One more round for each such answer, which can now get a 503 as other refusals can.

**Test.** `TestARefusalOutlastsAResetThatArrivedBeforeIt`, `TestNoLineToTakeOutlastsAResetThatArrivedBeforeIt` and `TestImpliedRefusalsOutlastAnEarlierResetHoweverManyAndWhenReadBack`.
