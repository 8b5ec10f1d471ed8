# removed-node-forgets-first-copy

Status: narrowed. It is open from ten minutes after the removal, and at a node that has started since.

**Found by** the independent check of a record under faults, by a model.

**How it showed.** A node hung, was removed, and woke. It gave 503 to a stale keyed PUT. The agent fetched the shard and retried at another node, and overwrote a teammate's commit, 3 times of 3.

**Cause.** [A replaced read counts once more](kb7-retry-after-503.md) if a member is away, or a node has started or been removed since that read. A node that was removed before the read was taken to have stopped. But it runs until it hears of its removal.

**Fix.** If a node leaves the map without having reported that it knows of its removal, the others count it as left out for ten minutes. That only rejects more.

**Tried.** A first attempt did so after every removal, and treated the node as missing for all purposes. It passed the script and 40 seeds, but a planned removal should cost agents nothing.

**What is left.** A removed node can stay cut off, and take requests, for longer. No other node can tell it from a dead one, so to close that would cost agents an attempt for ever after any dead node's removal.
The time of the removal is only in memory, so a node that starts later does not know it.

**Cost.** The extra rejections that agents get while a node is down go on for ten minutes after its removal.

**Test.** `TestRetryIsDatedByAFirstCopyAtARemovedNodeThatStillRuns` in `internal/node` failed before, and marks what is open. The finder's script now passes.
