# merge-chooses-between-two-bases

Status: fixed.

**Found by** seed 7001070 of the simulation.

**How it showed.** A session fetched a log, and at once sent a PUT that it had made from its earlier text. The manual rejects that, and it was merged. No line was lost in that run.

**Cause.** The commit was dated from before the fetch had been delivered, so the base was still the earlier text. The later one only had to be further from the PUT than the base.
That is a guess. A PUT from the later text that undoes its news is nearer to the earlier one, and the undoing was dropped with 200.

**Fix.** A PUT is not merged while its session has a later read that showed text, and is not known to have reached it. One more fetch ends that.

**Tried, or not built.** The checker could have taken either text for the base. That would have been a new excuse, for a guess.

**Cost.** An agent whose last fetch broke, or that has read a range, is rejected once. The rule waits for version 10, since before that a HEAD cannot be told from such a read.

**Test.** `TestMergeHistories` in `internal/node`.
