# reset-in-any-slow-moment

Status: narrowed, still open.

**Found by** an independent test under faults, by a model.

**How it shows.** One node is paused. A session reads at another, and its reset then goes to the paused one. After the 204, that read still rejects the session's next commit.

**Cause.** A reset ends the reads up to the earliest position at which it may have arrived (rule 7). After a pause that was earlier than it had to be, for two reasons.

1. The leader thinned the timeline for any node that had missed over 512 marks, to a thirtieth of each mark's age. After a pause of 3 s in a busy cluster, a reset spared the reads of its last 100 ms.
2. The kernel keeps only the time of a request's last packet. So one of several packets was dated from the start of the pause, even if its connection was opened much later.

**Fix.** The last 10 s of the timeline are sent whole, up to 16,384 marks for all the verdicts of one batch. And a connection's first input is dated no earlier than 20 ms before the end of its handshake, which `TCP_INFO` gives. Commits gain by both too.

Under light load, a follower or the leader was paused for about 3 s, four times each. Each reset followed its session's read by 25 ms. Each column is from one run.

| the reset came | next commits rejected before | after |
|---|---|---|
| in one packet | 36 of 72 | 0 of 72 |
| in two, on a new connection | 24 of 24 | 1 of 24 |
| in two, on a connection from before the pause | 24 of 24 | 24 of 24 |

**Cost.** A node that has been idle or paused gets up to about 200 KB more with its next verdict. A request that is dated so takes one more system call.

**What stays open.** The last row. A connection is open, its node is paused, and the session reads at another node.

1. The read is the earlier agent's. Both packets of the reset come after it.
2. The first packet comes before the read, and the second is delayed until the same moment as in the first history. The launcher has not waited for the answer, so the read is the next agent's.

The node has the same bytes, the same count of packets and the same stamp. In the second history the read must count.

| tried on paper | why not |
|---|---|
| answer 503, and date the retry afresh | in the second history a library retries by itself, and ends a live agent's reads |
| refuse it with a 410 | fails a launcher to spare its agent one rejection |

**What a user can do.** Read again and commit again, or reset once more.

**Tests.** `TestAResetThatWaitsAtANodeOfABusyClusterEndsEarlierReads` in `internal/node` and `TestBytesAreNotDatedLongBeforeTheirConnectionWasOpened` failed before.
`TestAResetAtAPausedNodeEndsEarlierReads` in `internal/verify/faulttest` is marked as expected to fail.

**Seed 401754 at `9f6e412f`** looks like one more case, and is not fixed. A reset took 2.4 s, and was dated from 0.75 s before it was sent. The session's own edit of a part fell in that time. The next commit was rejected for another part, which had been read before that time, but which the edit had moved on. The checker allows only for reads that were made in it.

**A slow link to the operator** is a further case, which [an independent test](../bounds-retested.md) found. A command's stamp is early by the time that it took to come back. At 0.8 s each way, `session reset` left a read from 0.2 s before it began, 3 times of 3. Release 9 ended it.
