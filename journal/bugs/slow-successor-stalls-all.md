# slow-successor-stalls-all

Status: fixed.

**Found by** a tester's attempt to break the fix of [slower-member-never-votes](slower-member-never-votes.md), by a model.

**How it showed.** A follower died under load, and the node that took its place had a slow disk. When that got its vote, nothing was accepted for 1.5 to 2.8 s, though two quick members were up throughout.

**Cause.** The leader adds a successor before it removes the dead voter. Three of those four are needed, so every commit waited for the successor, which may now be seconds behind.

**Fix.** A learner that lags is not promoted while every commit would need it because a voter is silent. After a minute the leader goes on without that voter, as it always has, and the learner then joins two that need no third.

**An option that lost.** One joint change could swap the two nodes at once. That would be a new kind of change, which the exploration's three nodes cannot check.

**Siblings.** With `--trust-disks` no voter is left out, so the successor is promoted at once, and the pause remains. A successor that is within 8 entries, as in a nearly idle cluster, still holds commits up for its syncs, as in the releases.

**Cost.** A slow successor gets its vote a minute after the member's death, and not 20 s after.

**Test.** `TestASlowSuccessorHoldsUpNoCommitAsItTakesADeadMembersPlace` in `internal/node`, which failed before.
