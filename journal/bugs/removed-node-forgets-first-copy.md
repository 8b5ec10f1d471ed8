# removed-node-forgets-first-copy

Status: narrowed. What is left, from ten minutes after the removal, is a limit of the idea.

**Found by** the independent check of a record under faults, by a model.

**How it showed.** A node hung, was removed, and woke. It gave 503 to a stale keyed PUT. The agent fetched the shard and retried at another node, and overwrote a teammate's commit, 3 times of 3.

**Cause.** [A replaced read counts once more](kb7-retry-after-503.md) if a member is away, or a node has started or been removed since that read. A node that was removed before the read was taken to have stopped. But it runs until it hears of its removal.

**Fix.** If a node leaves the map without having reported that it knows of its removal, the others count it as left out for ten minutes. That only rejects more.

**Tried.** A first attempt did so after every removal, and treated the node as missing for all purposes. It passed the script and 40 seeds, but a planned removal should cost agents nothing.

**Second fix.** The time of the removal was only in memory, so a node that started later did not know it. From version 9 the map has it, in log time. Nodes also pass the doubt on in a roll call, and when the ten minutes end they count as having [forgotten](../forgetting.md) all that came before.

**What is left, and why no server can stop it.** Take a removed node that stays cut off. In one history it is dead, and an agent fetches a changed shard, plans, and commits with a key. In the other it runs, and the agent sent it that commit before the fetch.
No member hears from it in either, so all get the same bytes at the same times. To reject the second is to reject the first, for as long as the cluster exists, since nothing will ever show that the node is dead. Rule 4 would then never hold again. The same pair exists with no removal at all, if the network loses the first copy.

**Cost.** The extra rejections that agents get while a node is down go on for ten minutes after its removal.

**Test.** `TestRetryIsDatedByAFirstCopyAtARemovedNodeThatStillRuns` in `internal/node` failed before, and marks what is left. `TestRemovedNodeThatStillRunsIsMissedByNodesThatHaveStartedSince` shows the second fix. The finder's script now passes.
