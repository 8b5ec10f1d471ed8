# KB18

Status: fixed.

**Found by** the soaks, in `bench/soak`. [Thirty minutes at the peak](../soak.md) has all their runs.

**How it showed.** With a session for each task the database grew by 247 bytes an attempt, where 128 are allowed. Once that was fixed, both soaks failed because memory rose by 5.4% and 9.9% from the middle third to the last, where 5% is allowed.
Tombstones grow for ever, and no run had filled their filter.

## The database: fixed

**Cause.** A pruned session's lists of keys stayed, and Pebble held most of the database twice while it compacted.

**Fix.** The lists go with the session, and tables end every 32 partitions. The full soaks then grew by 35 and 22 bytes an attempt.

**Test.** `TestOnlyTombstonesRemainOfPrunedSessionsAndExpiredKeys` and `TestNoTableReachesFromOneSpanOfPartitionsIntoAnother` in `internal/replica`.

## Memory: fixed

**Cause.** It is the gateway's cache, still filling. A local version is cached on its fifth read, and its successors then stay until the cache is full. Most shards are read so seldom that this takes over half an hour.

The soak with a session for each task ran for its 30 minutes at a tenth of the agents, shards and budgets, on a busy machine. These are MiB of one follower's live heap, from sampled profiles.

| minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| the cache, which may take about 300 | 100 | 148 | 179 | 208 | 215 | 253 |
| heads' chains of deltas | 39 | 46 | 47 | 46 | 52 | 45 |
| the rest of the replicas | 71 | 77 | 75 | 74 | 77 | 72 |
| all else | 35 | 34 | 38 | 38 | 43 | 42 |

So nothing else rose by more than a few MiB on that node. That run passed every row, with 682 and 688 MiB resident, 40 bytes an attempt, and no violation in 12.4 million requests.
It does not show that the full soak would pass: a small node's heap reaches its limit sooner, and resident memory is level from then on. The full soaks were not run again, for want of free cores, and the leader was not profiled.

The cache worked in the same way at `2c874a8`, whose soaks did not fail this row. Our guess is that later savings of memory have the heap reach its limit later; that was not measured.

**Fix.** A shard of the node's own replicas leaves the cache after 30 s without use. Other nodes' shards stay for a day, since each miss costs a call. Caching on the first read had passed the row too, but by taking the whole budget at once, which [cost CPU](../memory.md).

**Result.** A follower's cache then held about 200 to 280 MiB. [Both full soaks](../soak.md#both-soaks-with-a-cache-that-expires) passed with their limits unchanged, each at its first try on enough cores.
Memory rose by 4.3 and 4.5%, so the margin is thin, and another run may miss it.

**Cost.** A read of a local shard that has been idle for 30 s comes from the page cache. The soaks took 944 and 814 µs of CPU an accept, against 964 and 826 before; those runs were not alternated.

**Test.** `TestTheCacheHoldsOnlyTheLocalShardsThatAreInDemand` in `internal/node` fails without the fix, and `TestARemoteShardStaysCachedThoughItIsNotRead` has the other side.
`TestTheCacheLevelsOffUnderASteadyLoad` holds it to the soak's 5% under random reads and writes. Its first form had thirds of 20 s, and failed with the fix as without: see [its review](../strictness.md#kb18s-test-had-been-replaced-by-a-weaker-one).

## Tombstones: they still grow, and a full filter gives right answers

A tombstone cannot go. A pruned name that came back as new, or an expired key that ran again, would be a wrong accept.

With the least memory the filter takes about 4 million tombstones to fill. So a build whose filters had one word for each partition ran the soak for six minutes, at 4% of the peak, with keys held for a minute.
It made 111,298 sessions, and the checker found no violation and no needless rejection in 1.0 million requests. Ten pruned sessions got 410 before and after reading again, and an expired key was refused.
Its rows on memory and on the log's files failed, as both were still filling.

The unchanged program then ran the soak with `--memory 128MiB`, small shards and a session for each task, for 17 minutes. Its 1.9 million attempts put about 5.4 million entries in each node's filter of 140,000 words, by arithmetic.
That is past the 4.5 million at which the filter is wrong more often than not. The checker found no violation and no needless rejection, 31 pruned sessions got 410 before and after reading again, and an expired key was refused.
Resident memory stayed within 114 MiB. Only the row on load failed: three cores made 1,845 of the 3,500 attempts a second that were offered.

**Test.** `TestAnswersAreRightOnceTheTombstonesFilterIsFull` in `internal/replica`.
