# quick-retry-leaves-right-to-write

Status: fixed.

**Found by** the simulation, once its agents spoke HTTP.

**How it showed.** In scope `commit`, an upload with a key broke off. The agent fetched a shard, and 4 ms after the first copy it sent the commit again, which was accepted.
That should have ended the fetch (rule 8). But the session then overwrote the shard with no new fetch. The write was blind, though not stale.

**Cause.** A retry is dated by its first copy, so it retires no later read. Such reads lost their right to write only if the commit's span was over 100 ms long, or inexact.

**Fix.** They lose it after every retry.

**Cost.** An agent whose next task fetches while the last task's commit is still being repeated has to fetch again.

**Test.** `TestFetchJustBeforeAnAcceptedRetryPermitsNoWriteInScopeCommit` in `internal/node`.
