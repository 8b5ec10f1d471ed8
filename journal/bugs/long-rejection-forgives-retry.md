# long-rejection-forgives-retry

Status: fixed.

**Found by** seeds 43 and 129 of the simulation, once its agents [ended reads in other ways](../endings.md).

**How it showed.** After a rejection whose names were too long for the log, a stale retry passed on a read that had been current at that rejection. That takes 32 KiB of names, and the simulation lowers the limit.

**Cause.** Such a rejection counted as naming every read. The design said so, and the guarantees did not.

**Fix.** It excuses a read only if the version that replaces it is no later than the rejection, since that read must then have been named. It names no forgiven read, but counts toward the two after which all end. It waits for `finalize`.

**Cost.** While a node is away, the agent can lose up to two attempts after such a rejection, for a listing or for a shard that has changed again.

**Test.** `TestRejectionWhoseNamesAreNotInTheLogExcusesOnlyWhatWasStaleByThen` in `internal/node`.
