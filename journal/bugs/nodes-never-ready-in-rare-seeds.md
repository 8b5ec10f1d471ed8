# nodes-never-ready-in-rare-seeds

Status: open.

**Found by** the simulation, in 2 of 1,500 seeds at `4ba49ea`. It has not been shown on real processes.

**How it shows.** No answer was wrong. In seed 2066, a host had been replaced, and a node that restarted afterwards waited for that number for ever, though the other three nodes served.
In seed 2016, a cluster of five replicas that had grown from one node was left with four voters and an old disk, and elected no leader.

**Cause.** Not traced. The first looks like a bug of the product. The second may be one of the waits of [KB21](KB21.md), which the simulated operator does not help with.

**Test.** None but those seeds, which repeat only at that commit: `go run ./internal/verify/sim -seeds 1 -from 2066 -trace`.
