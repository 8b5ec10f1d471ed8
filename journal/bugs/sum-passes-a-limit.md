# sum-passes-a-limit

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** With `numbers:1%`, two agents each raised `spent` from 9,950 to its `limit` of 10,000. The shard then said 10,050.

**Cause.** The sum had only to be within 1% of what the PUT said. Zero was the one bound that it knew.

**Fix.** A sum may not take an integer past another of the document, unless one of the two writers has done so alone. [The design](../audited-merges.md) has the whole change.

**Tried, or not built.** Telling limits by their names or their roundness would be a guess. Keeping every comparison that the PUT has would reject spends from two accounts that began equal.

**Cost.** Accounts that lie close together take each other for limits, so some spends of one account are rejected once. A limit that is in another shard is not known.

**Test.** `TestASumIsNoTimeAndPassesNoLimit` in `internal/gateway/merge`.
