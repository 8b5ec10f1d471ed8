# merge-guesses-from-names

Status: fixed.

**Found by** the independent tests of the mended merges, by models. It is what their fixes had left.

**How it showed.**

- Under `numbers`, two writers brought a Unix time forward by a day, and it moved by two. Its member's name said nothing of time.
- One lower-case word after a stamp's time, as in `9:00 - green`, was taken for its writer. A change of that word stopped no commit that left the stamp alone.

**Cause.** A declaration says neither which numbers are amounts nor where its stamp ends, so the merge went by names and shapes.

**Fix.** The lists of names and states are gone. An integer that reads as a Unix time is near only to itself. A word beside a stamp's time is compared, unless it follows "by" or "@".
A session that keeps losing on a declared shard [gets turns](../declared-turns.md), so these refusals starve no writer.

**Siblings.** A time under a name such as `budget_reset` was added up even when it rose. A word before the time, as in `frozen at 9:00`, was taken for a name. So was the second word of `by Ann Cancelled`.

**Tried.** To refuse both forms with no turns: [falling-time-is-added](falling-time-is-added.md) and [stamp-swallows-next-value](stamp-swallows-next-value.md). That starved all but the quickest writer of [large budgets](large-budget-starves.md) and of [signed stamps](stamp-forms-starve.md).

**Cost.** Nothing is merged into a board whose writers sign it as `9:00 (ann)` or `by Ann Smith`. Nor are two spends from an amount of 1.5 to 2.5 thousand million, or a thousand or a million times that.
Such a shard takes about one accept in each think time, and a slow writer needs ten to twenty attempts. The tests that asked for those merges are gone.

Every other integer is an amount, as the declaration says. The manual warns of dates such as 20270110, with serial numbers.

**Test.** `TestNoMergeRestsOnWhatANameSuggests` in `internal/gateway/merge`, and `TestNoWriterStarvesOnADeclaredShardWhoseMergesAreRefused` in `internal/gateway/turns`.
