# many-nodes-starve-blind-writers

Status: narrowed, still open where one turn for each node takes longer than a request may wait.

**Found by** the independent test of the core under overload and faults, by a model.

**How it showed.** 40 blind commits a second wrote one counter, one log or both, at random nodes. With six nodes and syncs of 100 ms, 200 to 400 in 1,000 got 503. With three nodes and 300 ms, 620 did.

**Cause.** A trace of the leader's tickets under a fake clock showed three.

1. A convoy's ticket belonged to its first rider, which is the oldest, and so the first to meet its deadline. The convoy then went to the back, and did so again in every round. Some nodes never got another turn.
   The judging that goes on after a 503 has the same key, and ended the ticket too.
2. A node often ran two convoys, one for each shard, and both had riders of both shards. Each needed a turn.
3. The nodes' convoys go one after the other. Each must first learn what the last one wrote, so a turn takes about four syncs. That is [the design](../convoys.md).

**Fix.** The next rider inherits a convoy's ticket. A rider of several shards brings their later writers into its convoy, which keeps them for one more turn. No message changes.
On real processes, three runs of the first case then had 9, 16 and 17 failures. One of the second had 404.

**What lost.** Each was tried by itself or on top of the others, and left the failures within the spread of the runs or above it: a longer timeout for a convoy's answer, a lease of 1 s for every ticket,
moving a convoy's riders to another, and letting the youngest rider go first. A ticket that is named by part of the seat's number did as well as inheritance, but changes a message.

**What remains.** The third cause. It needs a shard's riders to be sent to one node, which has not been built.
The commits that are still judged after their 503 take tickets too, which probably lengthens the queue. The test also saw some blind commits get `unread_target` after such waits, which was not looked into.

**Cost.** A ticket keeps the keys of up to 64 riders. A first rider that leaves its convoy to go by itself may lose its ticket to the next, and take a later one.

**Test.** `TestBlindWritersOnManyNodesGetThroughOnSlowDisks` in `internal/node` asserts that every node gets turns, and marks the 503s. `TestShardsThatRidersShareEndUpInOneConvoy` is in `internal/gateway`.
