# uneven-stops-refuse-give-up

Status: narrowed, still open.

**Found by** running [the earlier form of a loosened test](../earlier-forms.md#uneven-stops), by a model. In 4 of the 12 lost sites that needed a give-up, it was refused.

**How it shows.** Every holder has lost a bundle, and the status names `cluster give-up-bundles`. That says that the partitions have not all stopped at the same entry, and always will. Only a restore helps. No answer is wrong.

**Cause.** A give-up needs one position at which every partition has a replica, on a node that has none past it. Otherwise half of a commit could show, or [every node would be stranded](give-up-strands-every-node.md). There are four ways to have none:

1. A node has the only copy of one partition, and another replica that is further.
2. Blocked replicas have copied one that is further, as they do by themselves, while another partition has no such replica.
3. All nodes restart from checkpoints, which they save one partition after another, and the bundles between those are lost.
4. The replicas that are not past the bundle come back on older disks, and the log has been cut beyond their checkpoints. [A test met that by chance](give-up-test-forgets-checkpoint.md).

**The first is fixed,** from version 8. A node [drops only the replicas that are past the loss](give-up-empties-most-members.md), so it reports which partitions are at its stop, and those count.

**The others have no fix yet.** For the second, a blocked replica could keep its checkpoint until every partition is past the bundle. Its partition would meanwhile have one current copy, also where no give-up is ever needed. That has not been built.
In the third no disk has a common position. That needs checkpoints of all partitions at one entry, or a partition that can go back.
In the fourth the entries that would bring the old checkpoints to the stop are gone, so that too needs a partition that can go back.

**What a user can do.** Put back a holder's directory, or restore a backup.

**Test.** `TestLostBundlesCanBeGivenUpThoughPartitionsStoppedAtDifferentEntries` in `internal/node` plays the third way, and is marked as expected to fail. The first two showed only in seeds 1010 and 1152.
`TestAPartitionsOnlyCopyCountsThoughItsNodeHasAnotherThatIsFurther` in `internal/consensus` has the leader's part of the first. That way has not been played on a whole cluster.
