# stand-in-is-older-than-every-node

Status: fixed. It remains until a cluster has been finalized at version 9.

**Found by** the simulation, in a run without faults.

**How it showed.** The network lost an answer, and the agent fetched that shard again. Its next keyed commit was rejected for version 0 of that shard, and for a read of another shard that it had replaced since. Every node had answered the roll call.

**Cause.** A take-back leaves a read of version 0, which stands in for whatever the dropped fetch had replaced. That read has no first position. When the next fetch replaced it, the session was taken to have held it since position 0.
No node had been running that early, so none could rule out a first copy, and all of the session's replaced reads counted again.

**Fix.** The stand-in counts as held for as long as the dropped fetch was, which includes the reads that the fetch had replaced. Version 8 does not keep that position, so nothing changes there.

**Test.** `TestReadThatStoodInForADroppedFetchIsOnlyAsOldAsThoseItReplaced` in `internal/node`. It also checks that the commit is still rejected if a node has restarted since the earlier read.
