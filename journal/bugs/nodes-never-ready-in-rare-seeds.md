# nodes-never-ready-in-rare-seeds

Status: fixed.

**Found by** the simulation: seeds 2016 and 2066 of 1,500 at `4ba49ea`, and seed 10536 of 588 at `e8db2c5`. None was shown on real processes.

**How it showed.** No answer was wrong, but a node or the whole cluster stayed unready for good. The three seeds had three causes, all in the product. The simulation and its operator are unchanged.

| seed | cause | fix | test |
|---|---|---|---|
| 2066 | A member granted a tenure to a second host of the leader's number, and then lost its place. From then on it dropped the leader's replies in silence. Grants travel in replies, and nobody sends heartbeats to a node that is no member, so the leader never learned of it. | A reply under an earlier tenure gets a refusal, as a heartbeat does. | `TestAFormerMemberThatHasGrantedAwayTheLeadersTenureFindsALeader` |
| 2016 | Of four voters, one was in a joint swap and another lost its disk. The first had caught up under its old ID, so its disk kept both, and the second took the outgoing voters for a majority without itself. But a node runs one ID at a time. | An outgoing ID that its node has replaced counts as absent, though not as lost. | `TestALossDuringTheSwapOfADiskThatKeepsBothIDs` in `internal/core/rejoin` |
| 10536 | The map had given a silent member's place to another, and it was still a voter when all lost power and its disk was emptied. A node with no map knew only the addresses of the map's members, so each took that voter for a second host. | The roster has the [seat](../hosts.md#seats) of every voter. | `TestAnEmptiedVoterCountsThoughItsPlaceIsGoingToAnother` |

Each test failed before its fix. The others are in `internal/node`.

**Attempts.** The first test for 10536 had one member miss a change of address, and passed on the old code: the other member proved its disk, and passed its map on.

**Siblings.** A Raft message under an earlier tenure is still dropped in silence, but its sender also sends heartbeats or replies, which are answered. The exploration has no new member IDs, so it cannot reach the second cause.

**Cost.** In the first case the leader steps down once, and takes a new member ID.

**Seeds since.** No node stayed unready in 3986 fresh seeds on four builds after the fixes, nor in 2,194 with the faults of hosts and disks made frequent. That is short of the 10,000 that we aimed for. Three failed for other causes:
- 40481 was [doubted-commit-leaves-permits](doubted-commit-leaves-permits.md).
- In 60835 a commit that was in flight across a reset was rejected for a parallel commit's write. The gateway means to, and the strict checker now allows it.
- In 60636 an idle member reported 14 KB of log where the audit allows 8. The files that the log keeps for reuse may be an eighth larger than the figure allows for, and the seed passed once it did. That change was not kept, since another test bounds the same figure from the other side.
