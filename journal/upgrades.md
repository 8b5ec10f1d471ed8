# Rolling upgrades

## The problem

Nodes connected only if their wire versions were equal, and a new build relabelled its directory as it started. So every upgrade stopped the cluster, for 6.2 s in a trial.
A StatefulSet upgrades one pod first. That pod never became ready, and after a rollback the earlier build refused its volume.

Version 7 is released before version 8 is written. So it has to contain all that an earlier build needs for an upgrade, without knowing what will change.

## How a node learns that it may use the new format

| design | outcome |
|---|---|
| Each connection agrees on a version in its handshake | Not built. Relays, holders and followers store and pass on bytes that they do not decode, so two new nodes could not use the new form even between themselves. Finalizing would also have to break every connection, and a broken link to the leader starts an election. |
| The version is in the map, and a node acts on its map | The first plan. Nodes get a map at different times, and one on an old disk starts from an earlier one. Such a node can be sent a blob or a bundle in the new form while its label still admits the earlier build. It is now the plant `later-frame-taken`, which seed 13 found. |
| **The map, and also a byte in every frame** | Kept. A node that is sent a later version than it speaks raises its label before it takes the frame, or stops. |
| The byte alone: the leader raises its own label, and frames spread that | Not built. A leader that died just then would leave a cluster that had not finalized, until it came back and stopped every node that had gone back meanwhile. With an entry in the log, the next leader settles the question. |

The byte makes safety independent of any check that all nodes are able. Bytes of version 8 exist only in a process whose label says 8, each of its frames says so, and an earlier build takes none.
To that build the cluster looks as if it had been cut off, which every promise already allows for. It also works over `memnet`, so the simulation runs it.
It costs one byte beside the 8 of a frame's header, and two atomic loads. We did not time that.

A receiver waits for its label's two syncs, and does not drop the frame, since a lost answer costs a gateway 0.5 s. Under load, the longest time with no accept around `finalize` was 20 to 70 ms, and no longer than in the calm before.

## Who has to be able

The first plan was to trust the version that the map has for each node. But the usual reason for a node to be down in the middle of an upgrade is that someone is rolling it back.
So `finalize` asks every node afresh, and one that is silent refuses it. The request to the leader names the incarnations that answered. That makes it void after any join or restart, however long the network has held it.

One race is left: a node answers, and is then killed and started with the earlier build before the entry commits. No protocol can keep an operator from that. The node stops with the cause, and the new build goes on from its disk.

## The step from version 6

Those builds trade hellos and then hang up, so a hello is all that a new node can learn from them. It asks its seeds before it opens its directory.

| rule | outcome |
|---|---|
| Convert unless a peer answers with an earlier version | A pod whose network comes up late would convert alone. |
| Convert once every seed answers with version 7 | A seed that was removed long ago would hold the upgrade up for ever. |
| Convert once most members do | The members are listed in the log, and to open that is to write to it. |
| **Convert once one peer answers with version 7, and so does each that was heard on an earlier one** | Kept. |

## Tests

`internal/verify/nextbuild` compiles a version 8 whose heartbeats, maps, deltas and backups version 7 cannot read once it is finalized. That takes 130 s of CPU, so the tests only check that its edits fit.
They and the simulation raise `node.Config.Version` instead. At first the simulation finalized in 1 of 11 upgrades, since some other fault always had a node down; it now waits a while for all to be ready.
With that fault added to every scenario, 72 seeds finalized 48 times, were refused 98 times, and passed. Seeds 3, 4, 13 and 34 found the four plants.

With the two real builds under load, nodes were killed and started with version 7 between 0 and 20 ms after `finalize` was sent: the leader, a follower, all followers, or all.
In 14 rounds the cluster ended on version 7 nine times and on 8 five times. Every label agreed, no answer of `finalize` was untrue, and no history had a violation.

### A month's operations

[`bench/zones --upgrade-to`](../bench/README.md#a-months-operations) ran six nodes on six cores, at a tenth of the peak: 800 attempts a second. The limits were set first: no request given up, no 0.7 s without an accept, and no violation.
The first run had its data on a disk that other work was using, and fell behind its load even in the calm; we did not find out why. The second had it in memory, and the third on that disk again.

| during | no accept for, in the three runs | commit p99, in the third |
|---|---|---|
| nothing | 230, 20, 50 ms | 105 ms |
| a rolling restart | 250, 50, 70 ms | 180 ms |
| the loss of the leader's zone | 320, 330, 340 ms | 5,107 ms |
| an upgrade | 50, 40, 50 ms | 219 ms |
| a rollback | 90, 40, 70 ms | 215 ms |
| the upgrade again | 70, 70, 70 ms | 272 ms |
| finalizing it | 70, 20, 20 ms | 101 ms |
| a rotation | 50, 20, 10 ms | 48 ms |
| a last rolling restart | 70, 70, 70 ms | 131 ms |

No run gave a request up, and their 1.25, 0.84 and 1.05 million requests had no violation. Agents retried 528, 448 and 309 times, after a refused connection or a timeout, or in five cases a broken connection.
The 5 s in the third row is the client's own timeout: a zone that is lost without a word cannot refuse a request.

### The released formats

The real binaries of `3862369`, `6f358d0` and `42a5c23` each filled clusters of 1, 3 and 5 nodes with 2,600 shards, sessions, keys, a token and the earlier kinds of tombstone.
Every cluster opened whole, also after twelve kills in a row between 3 ms and 1 s into its start. Every backup restored, also when the first attempt was killed.
