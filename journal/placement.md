# Placement: balance, zones and few partners from one greedy rule

## The problem
256 partitions must sit on 3 to 60 nodes, evenly, across zones, with few moves when a node comes or goes.
At 60 nodes a node has under one message per peer per millisecond, so frames batch only if a node shares its
partitions with few others (its partners). The leader asks for the next map ten times a second.

## Options
| option | why not, or why |
|---|---|
| Rendezvous hashing | Not built. It has no state and moves little, but 13 replicas a node are too few for chance to balance, and it scatters partners by design. |
| Fixed groups of three nodes | Not built. Two partners each, but a node can only be added with two more, and members that hold less do not fit. |
| Compute the whole target layout, then move toward it | Not built. The target shifts with every report, and nothing shows that the moves end. |
| **Greedy moves that lower Σ replicas²/weight, preferring known partners** | Chosen. Every move for balance lowers one number, so they end. The first map is made by the same code, so `Next` leaves it alone. |

## Figures
These are counts from the test world of `internal/core/placement`, with 256 partitions and 3 replicas, and are the same at every run.
Each cell is the mean number of partners after growing from 3 nodes, all at once / one at a time.

| choice of the replica to move | 12 nodes | 24 nodes | 60 nodes | 12, 3 zones | 24, 3 zones | 60, 3 zones |
|---|---|---|---|---|---|---|
| by load alone | 8.7 / 7.7 | 13.5 / 17.0 | 12.7 / 16.5 | 7.2 / 7.0 | 11.8 / 11.6 | 13.4 / 13.9 |
| **fewest new partners** | 6.8 / 5.7 | 12.1 / 9.7 | 10.8 / 10.9 | 5.2 / 6.3 | 10.5 / 6.2 | 11.1 / 8.1 |
| and then the closest partners (`42a07df`) | 5.7 / 6.0 | 11.0 / 7.7 | 9.3 / 8.6 | 4.8 / 5.0 | 10.4 / 6.0 | 9.0 / 7.9 |

A cluster that is founded at any of these sizes has 2.0. The third row needs a second measure of partnership and was
taken out again in `8db152f`. What partners cost in CPU has not been measured.

`Next` on a settled cluster of 60 takes 0.21 ms, or 1.1 ms with zones so uneven that no balance exists (one run each, AMD EPYC).

## Wrong guesses
- The first test demanded at most 10 partners after growth. That was a guess, and the answer is 11; the test now holds it to 12.
  Growth cannot have both the fewest moves and the fewest partners: the moves here are the fewest possible (768 for 768 replicas).
- "Take from any node that is over its share" made 43 moves for a new node's share of 34 among 25 nodes. With a share of
  34.9, a node at 35 is over it, gave one up, and was given one back. Sources now rank by whether they must give or only may: 34 moves.
- Moving a leaving member's seat in one step looked enough. It leaves two voters of which both are needed, for as long as
  the successor takes to catch up. A live member now keeps its seat until its successor votes. Only a gone one is swapped in one step.
- `Next` was to keep a second host from taking a live node's ID. It cannot, because it sees one report for each ID and not
  the one that was overwritten. The rule is `Admits`, for where reports arrive.

## Members hold less
A member's weight is 1 up to 8 nodes, 0.55 at 9, and falls by 0.05 a node to nothing at 20. The slope is there so that losing one
node of 20 moves two partitions to each member and not twenty. The end points are judgement, not measurement.
