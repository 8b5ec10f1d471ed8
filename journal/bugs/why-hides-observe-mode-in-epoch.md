# why-hides-observe-mode-in-epoch

Status: fixed.

**Found by** the independent test of rights and tokens, by a model.

**How it showed.** `readgate why` said that every commit of a session would be rejected, though its token was in observe mode, and the next one was applied.

**Cause.** It took `planners (epoch 1)` for the holder's name.

**Fix.** The epoch is taken out of the name first. It costs nothing.

**Test.** `TestAnOperatorFindsASessionInEveryEpoch` in `internal/cli/transfer`.
