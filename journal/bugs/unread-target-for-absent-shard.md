# unread-target-for-absent-shard

Status: fixed.

**Found by** the independent check of a record under faults, by a model.

**How it showed.** A keyed create of a lock broke off, and was retried 7 s and two commits later. It got `unread_target` with the advice to read the lock, which had never existed. So the agent took a free lock for held.

**Cause.** A commit whose reads at its arrival are no longer all known is rejected with that code, and names every shard that it writes. [The advice](blind-writer-told-to-read.md) left out only blind writes.
A replay also recorded a read of the absent shard's existence. And where the shard did exist, the first answer said so and recorded no read.

**Fix.** That rejection, and the replay of any `unread_target`, looks up whether each shard existed at the outcome's position. One that did is named in the advice, and is recorded as a read. One that did not is neither.
If none is left, the answer says that the request was delayed too long.

**Not changed.** The code and `shards` are stored with the key, and are as before. So only `detail` shows the difference, and the manual says so.
Until version 9 a replay could take the shard to have existed, if it had since been [created and deleted](replay-names-no-version.md).

**Cost.** Those answers ask a replica once or twice more for each shard.

**Tests.** `TestAnUnprovedCommitIsToldToReadOnlyWhatExists` in `internal/server/httpapi` failed before. `TestAnUnprovedCommitIsNotToldToReadWhatNeedsNoRead` expected the advice for an absent shard, and now creates that shard first. The finder's script now shows 0 of 3.
