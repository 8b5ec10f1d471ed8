# unread-target-in-a-slow-moment

Status: one cause is fixed. It is open until a long record no longer shows it.

**Found by** the independent check of the promises, by a model.

**How it showed.** Twice, with all nodes up, a session fetched a shard at one node, wrote it at another, and got 409 `unread_target`. The docs allow that only after a stall of 100 ms, or a wait of 250.

| cluster | the fetch took | the commit followed after | and took | other reads at its node took |
|---|---|---|---|---|
| 9 nodes, half a second after `--groups` went from 2 to 0 | 7 ms | 22 ms | 35 ms | up to 26 ms |
| 6 nodes with a group, 2 s after the fetch's node had woken from a pause | 99 ms | 31 ms | 80 ms | 30 to 180 ms |

On three nodes with no group, a search once failed to replace an older one, and the next commit got `stale_read`. It had been sent 0.5 ms after a rejection, to a node that took 50 ms over a copy of that commit. That may have the same cause.

**Cause.** Not proved. The node probably saw the fetch, and dated the commit's arrival before it, which could only reject. But the record does not show that it saw the fetch.

One way to that has been shown. A node knows the leader's clock only from its exchanges with that leader. If the first answer of a term takes 80 ms to be read, its positions are dated 60 ms late, and they stayed so.
That fits the second row, if the woken node had been the leader. It does not fit the first.

**Fix.** A node keeps the marks that it may have dated late, for 4 s, and dates them again after a quicker exchange. The commit's own barrier can be that one.

**What was tried.** A build that logs each such verdict ran three more series of changes of `--groups`, with 20 more agents that only fetch and write.
In a cluster without groups, a node was stopped for 30 ms around the fetch and the commit, 356 times. So it was for 10 ms around a commit of two packets, on connections that were unused or had had bodies of several sizes, 40 times. None showed it again.

**Test.** `TestAQuickExchangeDatesAgainWhatASlowOneDatedLate` has that cause. What was seen has no test.
