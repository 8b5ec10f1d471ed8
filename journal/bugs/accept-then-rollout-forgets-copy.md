# accept-then-rollout-forgets-copy

Status: fixed.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** A stale PUT broke off at one node. Its agent fetched, and appended to a log. The nodes were restarted in turn, and the retry overwrote another agent's write.

**Cause.** An accept that had heard from every node ended the [forgiven reads](../roll-call.md#widened). But it had asked only about its own key, and the other key's first copy was only in memory.

**First fix.** Each node also reports the keys of the session's first copies, and an accept without a key spares the reads if it hears of any.

**Tried.** Accepts with a key spared them too, if they heard of another key than their own. The retry was then rejected, and 48 seeds passed. But the checker of histories holds that a keyed write ends such a read, and a test that a quiet session holds no roll call failed. So that part was withdrawn.

**What that left.** The keyed accept, and this: a first copy is lost in a restart while its read is current. The agent fetches the same version, and has an accept. The shard changes, the agent fetches again, and the retry passes, since the forgiven read is from after the restart.
The list of a session's keys could also be pushed out, or be full at 16, while the copies themselves were kept.

**Second fix.** It is part of [one rule for all that a node forgets](../forgetting.md), and needs version 9.

- Any accept spares the forgiven reads while a node has another of its session's first copies. One with a key ends only those of the shards that it writes. That is what the checker holds it to, so the earlier objection falls away.
- A read is as old as the session's first read of its shard since the last rejection for it. A fetch of the same version, the session's own write and a reset that keeps it all pass that age on.
- The keys are an exact index of the node's first copies.

A retry that is lost in this way can still overwrite its own session's later write. That is the sibling's case of [kb7](kb7-retry-after-503.md).

**Cost.** Each shard that a session holds across a restart can cost it one attempt, whenever it first refreshes a stale read of that shard. Before, a fetch of the same version spared it that. A record takes 8 bytes more in memory.

**Tests.** `TestAcceptSparesForgivenReadsWhileANodeHasAFirstCopy` and `TestRetryWhoseCopyWasLostInARestartGainsNothingFromLaterReads` in `internal/node`.
