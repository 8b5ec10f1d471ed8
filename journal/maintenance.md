# How long is a stopped node waited for, and what is a drain?

**The problem.** Six pods were restarted in turn, each away for 40 s. That rebuilt 768 of 768 replicas, and copied 432 MB for 75 MB of shards, since any node was given up after 20 s.

## The grace

A longer time for all nodes would leave a crashed one's partitions a copy short for as long. So only a clean stop earns it. The node's heartbeats already said that it was stopping.
That is now in the map, because the node that stops may be the leader, and a rolling restart has elections. A stop waits up to 0.3 s to see it there. If it is missed, the node gets the old 20 s.

**What is waited for.** With a voter away, one more crash stops the cluster, and a spare can take a vote in a second. So the vote still moves after 20 s, and only the partitions wait.
I expected that to be all. But from 9 nodes on members hold fewer partitions, so each vote that moved took partitions with it.
These are the replicas moved, of 768, when every node is away for 40 s in turn, in three zones (`TestARollingRestartMovesNoPartition`):

| | 6 nodes | 9 | 12 | 24 |
|---|---|---|---|---|
| the partitions wait, and the vote moves for good | 0 | 312 | 516 | 222 |
| **the vote is lent**: it goes back, and nothing is balanced meanwhile | 0 | 0 | 0 | 0 |

Leaving the vote where it is would also move nothing, with less code. It would run the sequencer with no slack for up to five minutes, so it was not built.
The loan's price is that the stand-in is a member with a full share of partitions for that time, and that a node which joins then waits for its share.

The six pods, as real processes, now rebuild 0 of 768 replicas, and each is ready within 1.2 s of its start.

**At risk** means that a partition has no live majority with room, or has lost a replica that did not stop cleanly. "Any other replica is down" would forbid stopping one zone of a cluster with five replicas.
The wait then ends for all the node's partitions, not only that one. That is more copying in a rare case, and no second path through `mend`.

Silence is counted from a leader's election, so elections prolong the grace. The log's time of the stop would end that, but would put a clock into placement.

## The drain

The word has two uses: to move only clients and leaders off a node, or to empty it. SIGTERM does the first already. So a drain is a removal that keeps the node's number and can be undone,
and it shares the removal's code. Where nothing can take the node's place, it does the first, and says so.

A removal is final, so its message may be repeated or delayed at will. A drain's could undo a later `--undo`. So the map counts a node's drains and undos, and the leader only ever raises that count.
A command raises it even if its own map shows the wanted state, since that map may be old.
A list of drained nodes among the settings would have had their version for free. But backups carry the settings, and each change restarts observe mode's count.

## In the simulation

Seeds draw zones and a leader's zone, and have the faults `drain` and `move of the lead`. Of the first 60, 27 drained a node, 12 moved the lead as wished, and 4 waited for a stopped node.
None of this can give a wrong answer, since it only chooses among moves that were safe before. So it has no planted bug.
