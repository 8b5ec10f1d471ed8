# retired-fetch-hides-refusal

Status: fixed.

**Found by** the independent test of parallel calls and connectors, by a model.

**How it showed.** In scope `commit`, a session fetched a budget and sent two commits at once. One was accepted, and the other then got `out_of_bounds`. Another agent filled the budget, and the first one's "there is no money" was accepted.

**Cause.** An answer was not recorded if a read in its commit's view implied it. The parallel accept retired that read. The same held for a 412 or a 422, a wrong `version`, an `unread_target` after a HEAD, and an edit that did not fit its parts.

**Fix.** In scope `commit`, and if a reset may have come since the commit arrived, each of those answers is always recorded. Looking for a parallel accept first would not do, since that may be decided after the refusal.
Such an `out_of_bounds` is recorded as a refusal's read, so that one fetch still replaces it. All this needs version 8.

**Cost.** One more round for such an answer. Its read can outlast a parallel accept, and reject the next commit once.

**Test.** `rule08-refusals-outlast-a-parallel-accept.txt` in `internal/gateway/testdata`.
