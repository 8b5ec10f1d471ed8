# early-dated-rejection-spares-holding

Status: fixed. It was in no release.

**Found by** seed 469 of the simulation, once its checker knew merges.

**How it shows.** An agent's PUT of a declared list waits for three seconds at a node that cannot date it, and is rejected for that list. Without fetching the list, the agent writes a declared log, and that is accepted.
The manual says that a read which a rejection has named stays stale. Otherwise an agent whose claim of a task was rejected could still log that it had the task.

**Cause.** A rejection voided only the holdings of reads from before its commit's arrival. A commit whose arrival is in doubt is dated as early as it may have come, which here was before every read.

**Fix.** A rejection voids all the holdings of the shards that it names. A fetch made beside the commit now needs repeating too, as the rejection says anyway.

**Test.** `TestARejectionVoidsTheHoldingThatItNamesHoweverEarlyItsCommitIsDated` in `internal/core/session`.
