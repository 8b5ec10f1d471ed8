# falling-time-is-added

Status: fixed.

**Found by** the independent test of the mended merges, by a model.

**How it showed.** Ann and Bob both set a deadline one day earlier. Both got 200, and it was two days earlier.

**Cause.** [The first fix](advised-numbers-adds-times.md) knew a time only by its rising, to spare a large budget. That was a wrong guess.

**Fix.** An integer that reads as a Unix time, [whatever its name](merge-guesses-from-names.md), is near only to itself.

**Test.** `TestASumIsNoTimeAndPassesNoLimit` in `internal/gateway/merge`.
