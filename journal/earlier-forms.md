# Do the loosened tests pass in their earlier forms?

Several tests were changed after they had failed. Each change was undone in a copy of `d6ae0848`, and run there. The verdicts are a model's, and no second reader has checked them.

The simulation ran seeds 101 to 300, and the seeds that had failed. Lost sites are rare, so seeds 1001 to 1200 ran with groups always on, and ended with the loss of a site wherever that is possible.
Seeds 140 and 538 failed as they first had. Seeds 88, 317 and 341 passed: a seed is another run on other source.

| change | the earlier form | verdict |
|---|---|---|
| `7b9a7a7a`: the operator starts a holder that is gone for good | Seed 538 fails. None of the 400 others waited 20 s for a holder. | **It hid a bug**: [a lost node is never replaced while leaders keep changing](bugs/new-leader-forgets-silence.md). Once the site is lost too, only that node can deny having the bundle, so the operator's step is needed until there is another way to say that it is gone. |
| `38d1892f`: consumers rest during the audit of disks | Seed 140 fails, and 26 other audits pass. | **The test was wrong.** With the consumers polling, that seed's log stayed between 170,724 and 171,708 bytes for 77 s, under a budget of 256 KiB, and was cut throughout. The limit of 8 KiB is an idle cluster's. But nothing checked a log that is only polled, so `TestPollingTheRecordDoesNotGrowTheLog` now does. |
| `1517a64c`: a node that has diverged after a give-up is wiped and excused | No seed failed, in 8 give-ups. | **Not shown either way.** The manual has that step. Eight are too few to say that the excuse hides nothing, and it is not limited to nodes that had saved a lost entry. |
| `c5d7725c`: a give-up that is refused as uneven ends the run | Seeds 300, 1010, 1011 and 1152 fail. | **It hides an outage for good**, and a common one: 4 of the 12 lost sites that needed a give-up were left with only a restore. The manual says so. See below. |
| `739144a2`: a second of log may take 1 s to fetch, and not 0.5 s | It fails every time, with 555 ms of simulated time. | **The product is sound**, and the limit mixed two things. Backlogs of 0.5, 1, 2 and 4 s take 429, 555, 883 and 1,489 ms: about 0.27 s of round trips, and then 0.3 s for each second. The node gains on the log at over three times its rate. The present limit would miss a fall to 1.4 times. |
| `e1fe51ef`: no bound on the longest task where agents hang up | It passes in all 26 runs, with about 153 s against 250 s. | **The waiver is not needed**, and is gone. The same commit's other change, from calls for each task to calls in all, passes in its earlier form too (20 of 20). The two do not imply each other, and it was left. |

## Uneven stops

Two of the four seeds were traced. In both, all nodes that were blocked had stopped at one position.

- In seed 1010 the only copy of one partition was on a node that also had a replica one position further.
- In seed 1152 every replica of one partition was past the stop, though two of their three nodes were blocked. That fits their having copied it from the third, as a blocked replica does by itself. If so, that step destroys the replicas that a give-up needs.

Left to try: keep a blocked replica's checkpoint until every partition is past the bundle, and let a node drop only the replicas that are past the loss.

## How often the checker needs its excuses

Each history of the 395 seeds that passed, with 1.8 million requests, was checked again with one excuse off.

| excuse | seeds that then fail |
|---|---|
| version 0 after a fetch that took 500 ms or more (`e7e676eb`) | 1, with one rejection |
| version 0 after a fetch that its client dropped (`e7e676eb`) | 0 |
| a retry's span begins with its first copy; a fetch that is no help may still end a read (`d27016da`) | 0; 0 |
| a rejection need not name a read that may have been forgotten, at all | 0 |
| a forgotten session's own create (`83f9bc38`, `7b433b73`) | 0 |
| 410 after a reset, if the refused commit's shard exists (`f6008cc9`) or after a later vouch (`aad124e9`) | 0; 0 |

So none hides a common fault in the simulation. Rare ones would take thousands of seeds. Histories from real processes, which have no witness of the packets, may need these more, and were not counted.

## Not run

The other changes that followed a failure: the limit on a seed's cost, the searchers' load, the simulation's bounds on memory and on counting copies, the bytes for each read, the calls of a rebuild, and the number of nodes that are rolled back.
