# seed-4300185

It is not mended, so the seed still fails. The simulation's stalls never end, and a threshold that it lowers multiplies them. It has not been shown on real processes.

**Found by** the simulation, on `183c581c`, with `-audit-skips`.

**How it showed.** "Waited in vain for every node to be ready", three minutes after the faults. The lead moved about once a second, up to term 163, and readiness mostly failed with `no_progress`.
In a traced run, leaders stepped down 156 times, and 151 times for want of an active majority. The run ended before the checker.

**Cause.** Stalls at mutexes go on until the cluster has healed. In this seed one lock in a hundred stalls for up to 50 ms, which is 59 µs for each lock on average.

1. An outage of 30 s left each node with many flags, and there were about 3,000 by second 115.
2. The seed lowers `maxListed` from 65,536 to 8. So a node reported all its flags anew 3 to 11 times in a term, where a new term calls for once.
3. The leader's register takes a lock for each flag. A page of 2,048 thus costs about 120 ms here. `BenchmarkLoad` takes 0.5 to 0.8 ms for it on a busy machine.
   These stalls came to 10 to 15 s in every 10 s, over all nodes, and more than those at any other lock.
4. Half of that time was spent on reports that ride with submissions. By the code, the reader of that connection takes them in itself, and Raft's answers wait behind them. A leader's lease is 280 ms.
5. The next leader has an empty register, and all flags go to it again.

**What was tried.** All changes but the last began at about second 120, and the elections until then were the same.

| change | outcome |
|---|---|
| none, four runs | all fail at about second 215 |
| no more stalls | all are ready at 120.4, and the seed passes |
| no more stalls at the lock of the register's index, and all others as before | 121.6, passes |
| `maxListed` as it ships, and all stalls as before | 122.2, passes |
| the index is sharded by a flag's high bits, and locked once for each run of changes | 125.6, passes |
| that last change from the start | passes, but it is another run |

The last is not in the product. After a flood a whole page would fall in one shard, so a commit could wait for a page, and not for one change. That cost was not measured.
To end the stalls sooner, or to spare this lock, would weaken the test.

**What is the product's.** Each new leader takes in every node's flags, partly on Raft's connections. Whether a real flood can make that cost a leader its lease was not tried.

**Release 9** (`4921c91d`) has no register, and its index takes no lock for each flag. This build reports to the register only at version 10. Both are from the code.

**The seed does not repeat exactly.** The four unchanged runs agreed until about second 121, and then differed. The cause was not found.
The limit on memory has [done that before](bugs/simulation-collects-without-end.md).

**Test.** None.
