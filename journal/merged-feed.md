# One feed from several groups

## The problem

With groups an entry only names its bundles, and each is stored on other nodes; see [claims](claims.md). A replica must still see one log.
If it applied an entry without one bundle's reads, it would answer as of a position whose reads it lacks. The leader would vouch for that view, and a stale commit would pass.

## The options

None of the losers was built. Their figures are arithmetic, for 250,000 attempts a second, ten groups and 96 nodes with partitions.

| design | why not |
|---|---|
| Members fetch the bundles, and feed as before | Every byte passes through two followers again: 275 MB/s into each, and over 400 out. |
| A replica gets the rulings, and sends them to a holder with its question | Holders would need no state. But the rulings are 10 MB/s, and each of 96 nodes would get them all. |
| Holders send the entries' headers too, and a node needs no member | A bundle that an entry carries would have no sender, and gateways do fall back to the leader. The list of bundles would also come from the very nodes whose silence it must expose. |
| **A member sends each entry's outline, and one holder of each group sends its parts** | Kept. |

The outline is the batch as far as the first stored bundle, and then a list of the other bundles. With no groups the list is empty, and costs one byte.
So there is one feed. What was the feed became a stream, with its pulls, pushes and hedging, and a feed has one stream for the members and one for each group.
A holder follows the log through the same code, with the rulings in place of events. Replicas did not change.

## The rules

- Only the member's list says which bundles an entry has. A part counts if it has the same name, checksum and positions. The positions matter after a vouch, when a holder may still know a history that the log has lost.
- A holder that lacks a bundle ends its stretch before that entry, and then answers with an error. The feed asks the next holder at once.
- A feed waits only for the parts of its next entry, and returns as many entries as are whole. So replicas get as far as they can before a bundle that is out of reach.
- The member says that the log is cut if the group has left its map. A node cannot tell that by its own map, which may be too old to have the group.
- A holder's word that the log is cut is final, since it repeats the leader's order. A member speaks only of its own copy, so the others are still asked.

## Planted bugs

The simulation found `empty-part`, a holder that sends no events for a bundle that it lacks, at seed 2. It found `entry-applied-in-part` at seed 3.

We then made the first mistake for real. In `5291eecc` a holder of two groups kept the old rulings of one, and answered for the other with entries that had no parts.
The feed refused those, so three seeds of 40 stalled and none lost a read. `f17b0967` mends it.

## A replica that catches up

When a killed zone of six nodes came back, the other zones' reads were slow for three seconds. A log of the feed's calls showed three causes.

- A stretch of old entries takes a holder longer than the 25 ms after which the next is asked. So all three made each. Now only a question about the last second is hedged so soon.
- For each stretch a holder asked a member for 2 MB of the log, and used a fifth. Now it keeps the last four answers.
- The member joined and sorted the carried bundles of those entries, for a holder that wants no events.

These are the read p99s of the worst second, in `bench/zones` with six nodes on four cores of a busy machine. The three changes were timed only together, and the runs are noisy.

| build | ms, in each run |
|---|---|
| before | 626, 949, 1,007, 494 |
| **with the three changes** | 484, 283 |
| and at most 256 bundles in a stretch (`75e96dcd`, taken out) | 332, 664 |
| no groups | 95, 176 |

So a return still costs more with groups. A holder reads each old bundle with a call of its own, and sorts it for all 256 partitions to serve one node. Filtering as it joins is the next thing to try.

## Three nodes

With no groups a member reads its own log as before, with a few more comparisons for each stretch. We expected no change, and **did not show that**.
In turn, in runs of 7 s on four cores of a busy machine, an accept took 1,762, 1,670 and 1,607 µs of CPU at `83f9bc3`, and 1,814, 1,755 and 1,704 at `a74cb26`.
That is 3 to 6% more, where the old build's own runs differ by 10%. We found no cause in the code, and have not repeated it on a quiet machine.
