# lost-tombstones-go-unreported

Status: fixed.

**Found by** deleting 20 of a single node's 1,023 files of tombstones.

**How it showed.** No answer was wrong, but about 7% of commits got 503, and went on doing so. A backup failed with the same vague message.
The log said that the tombstones would be fetched from another replica, though there was none. No alert or page of the manual covered it.

**Fix.** A replica that has failed to mend for a minute logs an error with the epoch and the remedy, and again each hour. There is an alert, and [the table of faults](../../docs/faults.md#one-node) has both cases.
The node stays ready, and `cluster status` says nothing of it: it still serves all that needs no lost tombstone.

**Test.** `TestTombstonesThatNoReplicaHasAreReportedAndGoWithTheirEpoch`.
