# Which nodes form groups, and which hold partitions?

**The problem.** [Claims](claims.md) take the payloads off the leader's link only if other nodes store them. Something has to choose those nodes, replace them, and say which one a gateway uses.
A group can also stop the whole cluster: every replica waits at an entry whose bundle no running node has.

The figures here are counts from the tests of package `placement`, which play nodes and Raft against the pure function. None is a time.

## Groups are placed like partitions

A group is a `Partition` with an ID, so the quorum of both old and new holders, the end of a move and its assertions are the same code. Three things differ.

| | a partition | a group | why |
|---|---|---|---|
| a new one | is copied | starts whole | It has no bundle yet. |
| a move starts | if half of the replicas live, or one is whole | always | One copy is enough, since the log has the checksum. None is needed after the cut. |
| a node that stopped cleanly | [is waited for](maintenance.md) | is replaced after 20 s | A holder has only the log's last seconds, and a short group gets no gateways. |

**Not built: closing a short group and opening another.** That copies nothing. But the closed group stays a holder short until the cut passes it, and the lost node holds the cut back while it still has partitions.

**Removal.** A closed group goes once the committed cut has passed an index at which it was closed. The leader keeps that index in memory only.
A new leader takes its own first index instead, which is later and so safe. IDs come from a counter in the map, so a late bundle never counts for a new group.

**The number** counts nodes that are down, so only a join or a removal changes it, and it needs no hysteresis. `auto` is not the default:
that waits for the simulation's 10,000 seeds with groups, and for 40 real processes under faults. `cluster.DefaultGroups` is the switch.

## Which relay

The leader's packets grow with the number of busy relays, and a relay in another zone costs a round trip. With 48 nodes in three zones and 4 groups:

| a gateway takes | busy relays | in its own zone |
|---|---|---|
| its ID modulo the groups, and that group's first holder | 4, by reckoning | a third |
| the same group, and the holder in its zone | 12, by reckoning | all |
| **its stretch of all nodes lined up by zone**, and the holder in its zone | 6 | all |

With the last, a lost zone also takes no relay from the other zones' gateways. When a group is a holder short, its 12 gateways go 4 to each of the others, and nobody else moves.

## At most 96 nodes hold partitions

A gateway's calls share packets only while it has few sources. With partitions on all of 350 nodes it would have over 110. So placement gives the rest no weight, as it does members.
Nodes that hold partitions are chosen first, a zone or a column at a time, which makes the choice stable with no state in the map.

| step | replicas moved | nodes with partitions |
|---|---|---|
| 120 nodes get 3 groups | 0 | 96, with 8 each |
| they grow to 300, and 8 groups | 0 | the same |
| one of the 96 is lost | 8 | 96, with 8 each |

Holders are taken from the highest IDs and members from the lowest, which is why the first step moves nothing.

**A wrong guess.** The bound was first 32 for each replica. With one replica that left half of a 64-node cluster's disks empty, and a test of balance failed. It is now never below 96.

**Not measured:** the calls for each attempt past 100 nodes, and the sizes from which holders (24 nodes a group) and nodes with partitions (288) turn agents away.
Those come from an estimate of links: at 250,000 attempts a second a relay sends 84 MB/s, and one of the 96 sends 117.
