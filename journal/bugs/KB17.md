# KB17

Status: fixed. That covers the counts. The 503s are in [observed-hot-shard-gets-503](observed-hot-shard-gets-503.md).

**Found by** the models that wrote observe mode.

**How it showed.** `readgate observed` left out what a node had counted before its restart. Its figures for scope `commit` are an estimate for a session whose commits overlap.
Observed writers of one shard get 503 past about 140 commits a second.

**Cause.** Each node counted in memory. Scope `commit` is worked out from the reads since the session's last accept, which overlapping commits blur. Each write of a shard must be made on the one before, and so waits for its round.

**A first fix** had each node save its count in `observed.json` once a second. A node that was killed still lost its last second, one with a new disk its whole part, and one that was down was left out.

**Fix.** An observed commit carries its findings as one more event, and the replicas of its session's partition add them up and store the sum in their checkpoint. The report asks one replica of each partition.
A node moves an `observed.json` into the log at its first start.

| option | why not |
|---|---|
| Save the node's count before each answer. | It costs a sync, and still misses a commit whose node dies between the decision and the count. |
| Count from the stored outcomes. | They go after an hour, and have only the verdict of the scope in force. A replica also decodes a session's events late or never, and this would make it decode all. |

**What is left** is stated in the manual of observe mode, and is no miscount. Scope `commit` is an estimate where a session's commits overlap. One shard takes about 140 a second of the observed writes that [need a round of their own](observed-hot-shard-gets-503.md).

**Test.** `TestEachObservedCommitIsCountedOnceWhicheverNodesFail` in `internal/node`. Its kill just after a commit failed before.
