# stuck-move-blocks-rebuild

Status: fixed.

**Found by** the independent test of the core, by a model.

**How it showed.** A sixth node joined behind a firewall that let it reach only the leader. It counted as up, and four moves to it stuck. Another node then died, and after 60 s still had 126 of its 154 partitions.

**Cause.** That of [full-node-stalls-rebuild](full-node-stalls-rebuild.md), with another reason for being stuck. The node with the fewest partitions is the first choice for every move, and the others wait until it has room for one.
A partition with a stuck move was not mended either.

**Fix.** A node reports that it is stuck once it has had moves for 10 s and none has got further: no new page of a checkpoint, and no answer about a body. The report stands until a move to it ends.
For a partition that is short of a replica, such a node is the last choice, and its move is called off if another node can take it. Its other moves stay, and show when it works again.

**Not done.**

- A time limit on moves would call off a large partition on a slow link again and again.
- Passing over every node that is busy would not free the partitions whose moves are stuck, and each second choice means another move later.
- Reporting the node as full would need no new rule. But its wait grows to an hour, and it would refuse partitions that no other node can take.

**Siblings.** Moves for balance waited for a stuck node too, so a later newcomer got nothing. Stuck moves also counted as load on their sources, so enough of them stopped all other moves. Both are fixed.
A move that waits for a body which all its sources deny having does not count as stuck, since it would go from node to node for ever. It [takes none of its node's four places](lost-body-takes-move-slot.md).

**Cost.** A rebuild can wait 10 s for a stuck node. A copy is thrown away if one page or body takes that long and another node can take it.

**Tests.** `TestARebuildPassesOverANodeWhoseMovesAreStuck` in `internal/node` failed before. `TestNodesWhoseMovesAreStuckHoldUpNoOthers` and `TestAnyHistorySettles` are in `internal/core/placement`.
