# budgets-are-per-partition

Status: fixed.

**Found by** the independent test of replicas, by a model.

**How it showed.** A cluster's only agent, with 0.36 MB of reads and a budget of 64 MiB, got 410 `session_pruned` while it was active. The only old version, of 2.5 MB, was dropped from a budget of 512 MiB.

**Cause.** Each partition was held to its even share of a budget, a 256th on three nodes, whatever the node had in all.

**Fix for sessions.** A node adds up its partitions. If they are over the budget, it samples sessions from all, and chooses one cutoff that frees about a fifth, longest idle first.
It posts that for each partition just after the partition's checkpoint, so that they do not all catch up with their sessions in one batch. Partitions whose pruning is under way are left out of the sum, or they would be pruned twice for the same bytes.
Every node does this for its own budget. Before, only a partition's first live replica did.

**Fix for old versions.** See [history-lost-far-under-budget](history-lost-far-under-budget.md).

**The option that lost.** The report suggested keeping the shares, and applying them only while the node is over its budget. But a busy node is always at its budget, and a large active session would still go before idle ones elsewhere.

**Siblings.** The shares of the memory budget are also by partition. They only bound caches, and change no answer.

**Cost.** Sessions pass the budget by what one round of checkpoints adds, in all partitions at once. The node with the smallest `--session-budget` for its share now decides for all its partitions.

**Test.** `TestSessionsArePrunedOnlyPastTheNodesBudgetAndLongestIdleFirst` in `internal/node`, on three nodes and six. In the report's script the commit got 200, and the revert worked.
