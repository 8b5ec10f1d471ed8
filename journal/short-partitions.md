# A partition with no majority stops only itself

## The problem
The log is the only durable copy of an event until a majority of its partition has saved it. So one partition whose replicas are down keeps the whole log from being cut, and at twice `--log-budget` the leader refused every request.
With three of six nodes down and a budget of 8 MiB, sound partitions got 503 after 468 commits. [The bug's file](bugs/one-short-partition-stops-all.md) has the rebuilds that narrowed this, and one that lost data.

## Options
These were weighed by reasoning, and the last was built.

**Cut behind the replicas that are up.** Acknowledged commits would be on one disk or none.

**Carry the partition's events in the log's snapshot.** The leader would admit no more events for it, so those that are unsaved would be finite, and the cut could go on. This is the only option with no limit in time.
But the leader reads no event, and with groups does not even have them. Every entry's header also applies to every partition, with its time and its sent sets, so a returning replica could not just skip the entries in between.
It would be a second log with its own way of catching up, run only in rare outages, and holding the only copy of acknowledged commits.

**Lift the bound.** The bound exists to make agents wait for replicas that are slow to save. No wait helps a replica that is down, so there it only spreads the outage. The log is on disk already, and the disk has its own guard.

## The design
Once the log is half as long again as its budget, and some partition has no majority up, the leader lifts the bound. It stays lifted until the log is that short again.
To restore it when the nodes return would refuse everybody for just the time in which those replay the log. The leader's replies say that it is lifted, so the members stay in the balancer, and the next leader goes on from there.

The bound is back in force while a member or a holder reports its disk nearly full. That leaves the disk's reserve for the cut. Nothing changes in what is stored, or in when the log is cut, so no commit is less safe than before.

Requests that need the partition get 503, since no replica answers. The members give the reason `log_growing`, which has an alert.

## What is left
- The outage is put off, from twice the budget to the smallest free space among the members. An operator must start the nodes within that time.
- While the bound is lifted, it does not hold agents to the pace of the other partitions' checkpoints either. Bulk commits still wait for replicas that lag.
- If all members restart while the returned nodes are catching up, requests are refused until they have.

## Tests
`TestAPartitionWithNoReplicaUpStopsNoOther` commits five budgets' worth with a partition down, moves the lead, fills and frees the disks, and commits while the nodes catch up.
On six real processes with a budget of 8 MiB, the script that had shown the bug ran to its end with commits still accepted.
