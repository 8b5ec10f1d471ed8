# Quotas

## The problem

In a trial one team filled three volumes in 35 s, and every commit of another team then got 503. Nothing limited a team's bytes or its rate, and no metric named it.

## Who knows what a folder holds

A folder's shards lie in all 256 partitions, and the leader sees neither names nor sizes.

| design | outcome |
|---|---|
| The leader keeps the sums, and checks each commit | Not built. It is the only exact one. But it adds claims and work to the goroutine that [limits the whole cluster](members.md), and durable state to a leader that has none. |
| An event for the folder's own partition with every write | Not built. It makes that partition hot, adds to the log for each write, and does not count what was there before the quota. |
| Every node polls all partitions twice a second | Not built. A folder limited to three shards would take a fourth, which is the first thing that anybody tries. |
| **Replicas keep sums in memory, and a gateway asks when its last count could be used up** | Kept. |

A count is trusted for as long as 1 GB or 100,000 shards a second would need to fill the room, and for 10 s at most. So one rule gives rare counts far from the limit, and exact answers at it, for commits that follow each other.
A count is a barrier and one call to each of a few nodes, as a listing is. They are 20 ms apart at least, so a team that hammers a full folder causes 50 a second on a node.

A replica needs a shard's old size for each write. The head now has it, at about 3 bytes on disk. Reading the last revision instead would have put the disk under the replica's lock.

While a large folder is first being counted, the sum so far stands for it. Waiting for the end would have stopped that team for a minute after each restart, with ten million shards.

## A holder's rate

Dividing the limit by the number of nodes is wrong for agents that keep their connections: a holder with all its agents on one of twelve nodes would get a twelfth.
So each node reports its demand to the leader once a second, and takes that share. In the test, demands of 3,000, 900 and 100 against a limit of 1,000 were let in at 1,000 a second, within 1%.
With the leader away, the shares stay as they were. A refused request is held back like those of [overload](../docs/operating.md#overload), so a flood costs little.
