# lagging-survivor-has-no-partition

Status: fixed for a replica that is up. The loss is open for one that was away for over 20 s, which is beyond promise 1.

**Found by** the simulation: seed 251 at `7d6c6a1`.

**How it showed.** Two of four nodes were destroyed, and vouched for. They had been two of one partition's three replicas. All three then waited for ever to copy it from each other, and their status said only that they were catching up.

**Cause.** A log that was over its budget was cut behind a majority of each partition's replicas. So it was cut past whichever replica was the last to checkpoint, though that one was up and keeping pace.
For as long as that lasted, the partition had two durable copies and not three. Nothing which survived had the events between the third's checkpoint and the cut.

**Fix.** Past its budget the log is still kept for each replica that has reported in the last 20 s, up to a quarter more. With the default budget that is about 35 s of the peak, which covers those 20 s and a round of checkpoints.

A bounded log cannot wait for every replica. If one is away for longer and all the others then lose their disks, the partition is gone.
A node now says so: once every other replica has answered for 10 s that it has no copy, it gives the reason `partitions_lost`, and names the remedy.

**Why it cannot be refused.** In one history a replica is away for a week, and the other two stay sound. In another, both lose their disks on the last day. Until then the two are the same.
The first must be served all week, on a log that is cut. In the second, the commits were then only on the two disks that are gone. A spare node ends the danger once it has copied the partition, but the disks may go sooner.

**An attempt that failed.** We kept the log for every replica that has a copy, however long it is away. The marked test then read its commit back. But three nodes with one down refused all requests once the log was at twice its budget.
Nor did it end the loss. With a body of 4 KB in place of a small one, the read still got 503: the log has only a blob's name, and the blob had been on the two lost disks alone. To prevent that, such a commit would have to wait for all three replicas.

A spare node now ends the danger sooner, since it [no longer waits for old versions](rebuild-waits-for-old-versions.md).

**Not built: going on from the old checkpoint.** A vouch loses the end of the order, so what is left is a state that once existed. This would lose the middle of one partition's history, and keep half of each commit that also wrote to another.
A backup is older, but whole. The old checkpoint is not erased.

**Tests.** `TestTheLogOutlastsAReplicasRestartThoughItIsOverItsBudget` failed before, and `TestReplicasThatHaveAllLostAPartitionSaySo` has the rest, marked as expected to fail. The simulation no longer excuses such a run.
It seldom meets one, so there is no planted bug: 80 seeds that all had small logs, and mostly lost a site, did not meet it with the fix taken out.
