# unread-target-in-a-slow-moment

Status: open.

**Found by** the independent check of the promises, by a model.

**How it showed.** Twice, with all nodes up, a session fetched a shard at one node, wrote it at another, and got 409 `unread_target`. The docs allow that only after a stall of 100 ms, or a wait of 250.

| cluster | the fetch took | the commit followed after | and took | other reads at its node took |
|---|---|---|---|---|
| 9 nodes, half a second after `--groups` went from 2 to 0 | 7 ms | 22 ms | 35 ms | up to 26 ms |
| 6 nodes with a group, 2 s after the fetch's node had woken from a pause | 99 ms | 31 ms | 80 ms | 30 to 180 ms |

On three nodes with no group, a search once failed to replace an older one, and the next commit got `stale_read`. It had been sent 0.5 ms after a rejection, to a node that took 50 ms over a copy of that commit. That may have the same cause.

**Cause.** Not found. The node probably saw the fetch, and dated the commit's arrival before it, which could only reject. But the record does not show that it saw the fetch.
One lead is `dating.hear` in package `submit`: when it starts afresh from one slow exchange, it dates positions late.

**What was tried.** A build that logs each such verdict ran three more series of changes of `--groups`, with 20 more agents that only fetch and write.
And in a cluster without groups, a node was stopped for 30 ms around the fetch and the commit, 356 times. Neither showed it again, so there is no test.
