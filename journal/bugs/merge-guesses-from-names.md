# merge-guesses-from-names

Status: open.

**Found by** the independent tests of the mended merges, by models. It is what their fixes have left.

**How it shows.**

- Under `numbers`, two writers bring a Unix time forward by a day, and it moves by two. Its member's name must say nothing of time.
- One lower-case word after a stamp's time, as in `9:00 - green`, is taken for its writer. A change of that word stops no commit that leaves the stamp alone.

**Cause.** A declaration says neither which numbers are amounts nor where its stamp ends, so the merge goes by names and shapes.

**Tried.** To refuse both forms: [falling-time-is-added](falling-time-is-added.md) and [stamp-swallows-next-value](stamp-swallows-next-value.md). That starved all but the quickest writer of [large budgets](large-budget-starves.md) and of [signed stamps](stamp-forms-starve.md), since declared shards get no turns.

**Left to try.** Give turns to a declared shard whose merges are refused, and then refuse both.

**Test.** `TestNoMergeRestsOnWhatANameSuggests` in `internal/gateway/merge` marks it.
