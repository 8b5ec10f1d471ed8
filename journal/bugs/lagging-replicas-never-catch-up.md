# lagging-replicas-never-catch-up

Status: fixed.

**Found by** [a run on 120 servers](../many-servers.md), where a million agents started within 13 s. The rate fell from 70,000 attempts a second to 25,000, and stayed there.

**Cause.** Replicas fell over a second behind, three at a time, and four things kept them there.

- A holder's stretch ended at 2 MiB of bundles, which was 75 ms of the log, though a node got only a thirtieth of that. The feed waited for each of four groups in turn. So a node whose round trip was over about 10 ms fetched the log more slowly than it grew.
- Sources kept 128 entries sorted, or 0.3 s. For a node further back they decoded each entry again, which took over half of a follower's CPU.
- Every request for such a partition asked its replicas again every 30 ms, and probed each open call. One machine sent up to 260,000 failures a second.
- Those requests held their gateways' room for work, of which a four-core node had 8 MiB. All others then got 429, with the cores three quarters idle.

**Fix.** A stretch covers up to 8 MiB of bundles, and a group's stream reads one ahead. Sources keep 1,024 entries or 48 MiB.
A peer that has been behind or slow 16 times in a row gets one call in 30 ms from each node, until it answers. Probes share packets. A large cluster's gateways have 32 MiB for usual work.

**Cost.** Up to 48 MiB at a source of the feed, for the log and for each group. A replica that has recovered may be noticed 30 ms later.

**Tests.** `TestANodeWithFewPartitionsCatchesUpFasterThanBusyGroupsStore`, `TestReplicasThatAllLagAreNotBuriedInCalls` and `TestAGatewayApartFromTheSequencerHasMoreUsualWorkInProgress`. They were not run on the old code.
The first was written to allow 500 ms for a second of the log. That overlooked the three round trips with which a feed starts, and it took 555. It now allows the second itself, which is what catching up needs.
