# feed-follower-starves

Status: narrowed, still open for followers that think for over 2 s.

**Found by** the independent test of the new reads, by a model. [The feed's read](quiet-feed-is-no-read.md) caused it.

**How it showed.** A session that followed a folder and committed elsewhere was rejected: after an empty poll and then a page with a change; when it committed by blind appends; and for ever, if a change came each time between its page and its commit.

**Cause.** A page replaced the last one only after a decision, and a blind commit is none. And any write beneath the prefix makes the read stale.

**Fix, for the first two.** A page that continues a read replaces it with no decision between them, as the fetch after a refusal does. The agent has been shown every change before its commit arrives.
A tool that polls while the model plans thus moves the read on. The released version accepts that commit too, and the shards on each page still count under rule 4.

**Cost.** A session's page that shows a change asks for proof of delivery, so it closes its connection.

**Fix, for the third.** A feed is now an input like a shard that a session only reads. After about ten losses in a row, the follower's next page gets a [guard](../../docs/design/turns.md#the-rules), and commits beneath the prefix wait for its own.
That page waits 25 ms first, for the commits that were under way. The queues and their messages are unchanged.

Twelve producers wrote to three folders of three nodes for 20 s. Each row is from one run.

| | before | after |
|---|---|---|
| accepts of a follower that thinks for 0.1 s | 0 of 142 | 6 of 144 |
| the same, with blind appends | 0 of 140 | 6 of 141 |
| one that thinks for 1 s | 0 of 18 | 1 of 18 |
| the producers' commits | 11,410 | 10,813 |
| their longest wait | 0.1 s | 1.06 s |

**What stays open.** Such a follower needs more attempts than at the released version, which accepted a stale one. One that thinks for over 2 s gets no guard, since producers must be answered within 4 s.
No node can tell these apart. A follower gets a page, another session writes beneath the prefix, and the follower writes a digest of what it has seen. An agent gets the same page, another claims a task there, and the agent writes "nobody has claimed it".
The second must be rejected, so the first is. It gets through once no change falls between its page and its commit, as does an agent that lists a busy folder.

| tried on paper | why not |
|---|---|
| undo the feed's read | two agents could again claim one task, which is worse |
| count it only for commits that write beneath the prefix | accepts the second history |
| count only empty pages | one old claim on the page would let two new ones through |
| hold the folder's writers for every attempt, however long | stops every producer for as long as one consumer thinks |

**Tests.** `rule01-the-feed-is-a-read.txt` in the gateway's scripts, and `TestAQuickFollowerOfABusyFolderGetsAGuard`. In `TestAFollowerOfABusyFolderGetsThrough` the follower outlasts every producer's commit, so that is expected to fail.
