# one-short-partition-stops-all

Status: narrowed, still open.

**Found by** a tester's run of faults on six nodes, by a model.

**How it shows.** Two nodes that hold the same partitions are down, and the sequencer is whole. Requests are served until the log reaches twice `--log-budget`, and then all get 503, also those that need no such partition.
`/readyz` stayed 200, the status said "Serving", and nothing was logged. No data is lost.

**Cause.** The log is the only durable copy of an event until a majority of its partition has saved it. So one partition without a majority keeps the whole log from being cut, and at its bound the leader refuses reads and commits.

**What was fixed.** The members log it and give the reason `log_full`, with the nodes that are silent. They fail `/readyz` and `/routez`, and `cluster status` says "Not serving" on any node. A node that is no member still answers 200 there.

**Why the outage is left.** We weighed three ways to end it, and built none.
- Cutting the log behind the one live replica would leave acknowledged commits on a single disk.
- Refusing only the requests of that partition does not help, since the log is one sequence and the others' events still fill it.
- Copying the partition from its one live replica is right if that replica lacks no body. It may lack one that only the two absent nodes have, and the move would then have to wait for them without giving their copies up. That needs a change to the rules for moves, and its own tests in the simulation.

**Test.** `TestTheRestAreServedWhileAPartitionLacksAMajority` in `internal/node` asserts the reason, and that one of the two nodes ends the outage even on an empty disk. It has the outage itself marked as expected to fail.
Its first version stopped no node, by a mistake, and filled the log by writing too fast. It now first shows that the same writes pass with all nodes up.
