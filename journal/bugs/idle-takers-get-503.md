# idle-takers-get-503

Status: fixed.

**Found by** the independent test of the core, by a model, at `884f4ed1`. `d6ae0848` has it too.

**How it showed.** 500 workers polled a folder that got 100 tasks a second. With no fault, a quarter of their takes got 503 or 429, and so did some listings of other folders.

**Cause.** All takes saw the same few tasks, and each loser listed every partition again at once, while it held room for medium work. `nothing_to_take` holds only if the folder has not changed between the listing and the leader. The more takes waited, the slower the listings, and the fewer such verdicts held.

**Fix.** On each node, the takes that need another listing of a folder wait for one that they share, and hold no work meanwhile. If it has fewer names than takes, only the oldest go on, one for each name. If it is empty, all do.
If it shows the same names as before, all go on too, or a shard that none can move would let them through one at a time.

| three nodes on five shared cores, one run of 15 s each | 503 or 429 | median | longest | cores |
|---|---|---|---|---|
| before | 680 of 2,717 | 1.8 s | 4.1 s | 2.8 |
| after | none of 5,853 | 0.09 s | 1.2 s | 1.5 |

**Not chosen.** The verdict could be recorded as of its listing, with no check. But a read's version is trusted to have been current at its position, so the changes between the two would never make it stale.

**What is left.** The verdict still needs a round of the log in which the folder is empty and stays so. If tasks come so fast that there is none, a take waits for a task.

**Cost.** A take that has lost may wait up to 250 ms for a slow one ahead of it.

**Test.** `TestIdleTakersShareTheirListings`.
