# A lost last holder of bodies cannot be removed, and nothing says why

Status: fixed. No release has it.

**Found by** the independent tests of the fixes to rebuilds and to groups, by a model.

**How it showed.** A node was lost for good while the other replicas were filling, or two were lost while only they had some bodies. `cluster remove` never ended, even after `readgate rm` of every unreadable shard.
The other nodes stayed unready, and the status said "Every old version is kept".

**Cause.** Replicas waited for every absent replica and custodian, even one that an operator was removing. Its removal waited for them in turn. The status spoke only of trimming.

**Fix.** The removal of a node that is down writes it off, and replicas no longer wait for its old versions. The mark ends once the node reports that it has seen it.
So a node that fails in the middle of its removal is still waited for, until the command is run again. A current version is never given up: the removal waits until its shard is deleted or replaced, and the log names that shard.

The status and the command name the absent nodes that may have the only copies, and the ways out. The status also says when old versions are away or lost.

**A sibling.** Shelved blobs were tried again only once all absent nodes were back. Now any one of them is enough.

**Cost.** To remove a node that is only away gives up the old versions that no other has. The command's help says so.

**Tests.** `TestLostLastHoldersCanBeRemoved` and `TestAnAbsentNodeKeepsTheOldVersionsThatTheOthersDoWithout` in `internal/node` failed before. `TestTheStatusClaimsEveryOldVersionOnlyIfNoneIsInDoubt` in `cmd/readgate` has the messages.
