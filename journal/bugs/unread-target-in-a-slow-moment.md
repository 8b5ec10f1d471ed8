# unread-target-in-a-slow-moment

Status: open. One cause is fixed, three more have marked tests, and a fourth has none. All of them only reject.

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

**Test.** `TestAQuickExchangeDatesAgainWhatASlowOneDatedLate` has that cause.

## What is left

Later records had one to four such flags in most runs with faults. A model read the requests of 22 flagged sessions. A record does not show a span, so each is matched to a cause by its pattern alone.

| sessions | pattern | cause |
|---|---|---|
| 10 | An accept, a fetch of a newer version, and `stale_read` for a commit with a key | A [forgiven read](../roll-call.md#widened), while a node is left out. The manual has this, and that check did not. |
| 2 | `unread_target`, a `stale_read` for something else, and then one for the first shard | [A refusal's read](stale-read-keeps-refusal.md), which rightly counts. |
| 6 | A commit waits 1 to 4 s in a fault and gets `stale_read`. The agent fetches, and its next commit is rejected for the same read. | The first commit's span began before the stale read. A read within a span rejects the commit, but only those from before it count as decided. So the fetch replaced nothing, however long it took. |
| 1 | `unread_target` 20 ms after a fetch. The commit had also gone to a node that had started 0.6 s before. | That node told of its copy before it had caught up with the order. Such news may have been on its way for any time, so the span begins at the old position that it names. |
| 3 | Others | Not traced. |

A fourth cause needs a client that sends one commit to several nodes at once. A node that is asked about its copy answers with that copy's age, and the asker counts the age from when its question left.
So a question that is slow by 20 ms dates the commit 20 ms early. A HEAD just before a blind append then lies within the span, does not move on with the write, and rejects the session's next commit.
With one of three nodes stopped for 10 to 80 ms at a time, that hit 135 of 3,465 sessions that sent three copies, and none of 7,178 that sent one. A build that logged each widened span showed one for each case that was looked at. No test marks it.

The cause that was fixed also remains for as long as every exchange of a term is slow. With 60 ms each way, a node dates each fetch 40 ms late.

**Why they stay.** A read within a span may have been made after the commit arrived, for another plan. If the rejection decided it, a fetch would let that plan pass. Deciding only the reads that the rejection names may be safe, and is the fix to try.
To date a copy by when news of it came would let a stale retry pass whenever the news is slow. To trust a slow exchange would widen [the window of 20 ms](kb8-first-byte-window.md). None of these was built.

**Tests.** `TestOneFetchMendsTheRejectionOfARetryWhoseFirstNodeWasCutOff`, `TestAFetchPermitsAWriteThatIsAlsoSentToANodeThatIsCutOff` and `TestAFetchPermitsAWriteAtANodeThatHasHeardItsLeaderOnlySlowly` in `internal/node` are marked. Each also demands that one more fetch gets the agent through.
