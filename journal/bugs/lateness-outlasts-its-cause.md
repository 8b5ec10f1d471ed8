# lateness-outlasts-its-cause

Status: fixed.

**Found by** the independent test of many nodes, by a model. It is [large-cluster-collapses](large-cluster-collapses.md) on one machine.

**How it showed.** 48 nodes with round trips of 20 ms had 1,000 attempts a second, with no conflict and no retry. For 10 s each body came 0.6 s after its head. It showed in 4 runs of 4.

| | before | during | 30 s after |
|---|---|---|---|
| messages between nodes for each attempt | 26 | 59 | 42 |
| KB | 10 | 39 | 24 |
| commits that need a canvass | 0% | 89% | 100% |
| the median commit, ms | 208 | 338 | 312 |

In one run of two, a pause of the leader for 2 s was enough: canvasses then rose by themselves from 30% to 100%.

**Cause.** A node tells all others of a commit that has been undecided for 250 ms, and nothing withdraws that. Every node flags it for an hour, so all marks overflow into new archives. A mark does not count until its archive is merged. Commits then need a canvass, take longer, and are told in their turn.

**Attempts.** Each row is one run of a prototype of 4921c91d. The cells are messages an attempt, before, during and after.

| change | messages | |
|---|---|---|
| none | 26, 59, 42 | stuck |
| no news of admission, no slow peers, no hand-overs | 26, 57, 40 | stuck, so those three were wrong guesses |
| tell nobody (unsafe) | 29, 37, 26 | recovers |
| tell all, and flag nothing that was heard (unsafe) | 28, 46, 26 | recovers |
| tell the members only, and withdraw a copy when it ends | 26, 48, 26 | recovers |
| that, and keep the flags at the leader | 27, 32, 29 | never starts |

The last accepted 7 of 627 stale retries that 4921c91d rejects beside cut links, so it could not ship as it was. [The races](../races.md) now hold any new design to that.

**Fix.** [The register](../register.md), which has cures for those seven.

**Test.** `TestACommitCostsTheSameAmongManyNodes` in `internal/verify/sim`. After 400 late commits had been accepted, the same load took 2.9 times the bytes among 24 nodes.
