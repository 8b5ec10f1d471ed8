# feed-follower-starves

Status: open, for one of its three cases.

**Found by** the independent test of the new reads, by a model. [The feed's read](quiet-feed-is-no-read.md) caused it.

**How it showed.** A session that followed a folder and committed elsewhere was rejected: after an empty poll and then a page with a change; when it committed by blind appends; and for ever, if a change came each time between its page and its commit.

**Cause.** A page replaced the last one only after a decision, and a blind commit is none. And any write beneath the prefix makes the read stale.

**Fix, for the first two.** A page that continues a read replaces it with no decision between them, as the fetch after a refusal does. The agent has been shown every change before its commit arrives.
A tool that polls while the model plans thus moves the read on. The released version accepts that commit too, and the shards on each page still count under rule 4.

**Cost.** A session's page that shows a change asks for proof of delivery, so it closes its connection.

**What stays open.** No node can tell these apart. A follower gets a page, another session writes beneath the prefix, and the follower writes a digest of what it has seen. An agent gets the same page, another claims a task there, and the agent writes "nobody has claimed it".
The second must be rejected, so the first is. It gets through once no change falls between its page and its commit, as does an agent that lists a busy folder.

| tried on paper | why not |
|---|---|
| undo the feed's read | two agents could again claim one task, which is worse |
| count it only for commits that write beneath the prefix | accepts the second history |
| count only empty pages | one old claim on the page would let two new ones through |
| hold the folder's writers for the follower's turn | stops every producer for as long as one consumer thinks |

**Tests.** `rule01-the-feed-is-a-read.txt` in the gateway's scripts, and `TestAFollowerOfABusyFolderGetsThrough`, which is expected to fail.
