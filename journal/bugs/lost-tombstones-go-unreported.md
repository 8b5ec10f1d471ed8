# lost-tombstones-go-unreported

Status: fixed.

**Found by** deleting 20 of a single node's 1,023 files of tombstones.

**How it showed.** No answer was wrong, but about 7% of commits got 503, and went on doing so. A backup failed with the same vague message.
The log said that the tombstones would be fetched from another replica, though there was none. No alert or page of the manual covered it.

**Fix.** A node that lacks tombstones is catching up, and so not ready: another node may have the only copy. Once it has failed to mend for 10 s, its reason is `tombstones_lost`, with the epochs and the remedy.
There is an alert, and [the table of faults](../../docs/operating.md#one-node) has both cases. It still serves all that needs no lost tombstone.
A first fix only logged it, and the node went on saying that the next one could be taken down.

**Test.** `TestTombstonesThatNoReplicaHasAreReportedAndGoWithTheirEpoch`.
