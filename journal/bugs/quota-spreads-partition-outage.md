# quota-spreads-partition-outage

Status: fixed.

**Found by** the independent test of rights, by a model.

**How it showed.** With 18 of 256 partitions down, all fifty commits to a nearly empty folder with a quota got 503. Without the quota 45 were accepted.

**Cause.** A count of a folder needed every partition, and its failure ended the commit.

**Fix.** A count leaves out a partition whose replicas are all known to be down, or that is silent for a second. It still fails if that is most of them.
Whatever the folder seems to lose when partitions go missing is taken to lie in those, until they are back. So an outage makes no room, and deletes still do.
Keeping each partition's share would be exact, but a node answers with one sum for all of its partitions, so that needs a new form.

**Cost.** During such an outage a folder can pass its limit by what the missing partitions hold and this gateway's last count did not have. Shards that were deleted between those two counts go on counting until the partitions are back.

**Test.** `TestAQuotaNeedsNoPartitionThatItsCommitDoesNot`, which also checks that the limit holds.
