# large-budget-starves

Status: fixed. No release had it.

**Found by** the second independent test of the mended merges, by a model.

**How it showed.** Of four agents that spent from a budget of two thousand million, only the quickest ever got through.

**Cause.** [The fix for falling times](falling-time-is-added.md) took every integer of that size for a time. Declared shards get no turns, so a refusal that always repeats is starvation.

**Fix.** In that range the member's path decides. One that names a time is a time, one that names an amount is an amount, and any other is a time only if it rises.

**Cost.** A deadline whose name says nothing of time is added up if two writers bring it forward. The requests are then those of two spends.

**Replaced.** [Turns](merge-guesses-from-names.md) now end the starvation, and no name is looked at.

**Test.** `TestNoWriterStarvesOnADeclaredShardWhoseMergesAreRefused` in `internal/gateway/turns`.
