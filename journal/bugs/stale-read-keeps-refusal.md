# stale-read-keeps-refusal

Status: fixed.

**Found by** the independent test of the core, by a model.

**How it showed.** A PUT of a lock got `unread_target`, and the lock was then deleted. The next PUT of it got `stale_read` for another shard. The agent fetched that one, and its commit of notes was rejected for the lock. The manual said that the answer to any write of the lock replaces the refusal's read.

**Cause.** The manual was wrong. That `stale_read` tells nothing of the lock, so the notes may still rest on its being held. The checker followed the manual, and would have passed such a stale accept.

**Fix.** The manual and the checker now need an accept, or a refusal that tells of that shard. Naming the lock in the first rejection was weighed, but its read does not count for that commit, and an agent that repeats the write needs no fetch.

**Cost.** None. The nodes are unchanged.

**Test.** `TestARejectionForAnotherShardEndsNoRefusalsRead` in `internal/verify/check` fails without the fix. The gateway's script `rule01-what-ends-a-refusal.txt` has the nodes' side.
