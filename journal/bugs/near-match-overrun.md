# near-match-overrun

Status: fixed.

**Found by** the independent test under strain, by a model.

**How it showed.** An edit that quoted 4 MB of Cyrillic text with one letter in the wrong case got its 422 after 6 to 9 s.

**Cause.** Explaining a near match folds both texts up to 19 times, and never looked at the deadline.

**Fix.** The explanation is given up once it has taken half of the time that was left, and the 422 goes without it. A limit on the length of `old` would have left out the folds of the content, and lost
explanations that are quick. Stopping at the deadline itself would turn the 422 into a 503 that every retry meets again.

**Siblings.** The edits themselves look at the deadline between edits, and are bounded by 1 GiB of searching. A diff is bounded by size.

**Cost.** A look at the clock for each 64 KiB that is folded.

**Test.** `TestExplainingANearMatchLeavesTimeForTheAnswer` in `internal/gateway`.
