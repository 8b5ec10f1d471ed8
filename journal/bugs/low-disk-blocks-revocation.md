# low-disk-blocks-revocation

Status: fixed.

**Found by** the independent test of the core under faults, by a model.

**How it showed.** With less than a tenth free on three disks of three, the seventh of twenty revocations got 503 from every node, and its token went on committing.

**Cause.** The table of tokens is a shard. When its chain of deltas ends it needs a blob, and a nearly full disk refused every blob.

**Fix.** A system shard's blob is vital, and may use the reserve. That covers every such shard, and only operators write them. The mark is the top byte of the blob's nonce, which version 7 takes for random, so it needs no new form and works before `finalize` once a majority of the replicas run this build.
A flag in the message would have had to wait for version 8. A list of the shards' IDs would have missed those whose names vary.

**Not changed.** An agent's small write gets 503 too if it ends its shard's chain, since it then stores the whole shard. A longer chain would only put that off, and slow every read. docs/faults.md says which writes are large. A nearly full replica that missed a vital blob still fetches it only once it has room.

**Cost.** A vital nonce has 56 random bits, and any other 63. During an upgrade, one in 256 of an old gateway's blobs counts as vital.

**Test.** `TestSystemShardsAreWrittenThoughEveryDiskIsNearlyFull`.
