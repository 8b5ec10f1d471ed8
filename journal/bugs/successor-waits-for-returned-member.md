# successor-waits-for-returned-member

Status: fixed.

**Found by** a model's reading of the fix of [slow-successor-stalls-all](slow-successor-stalls-all.md), which caused it, and then by the independent test of the core, by a model.

**How it showed.** A member was away for 25 s, and its place went to a node with a slow disk. Under load that node then never got its vote, and so was never ready. Nor was the member that had returned.

**Cause.** A slow learner waits while a voter does not run, until that voter is left out for a minute's silence. The member that had returned was not silent. But it had lost its place, so it did not run its voter either.

**Fix.** The learner waits only while a voter's node is silent.

**An option that lost.** The leader could leave the returned member out at once. That would form a pair sooner than after a minute, and a pair cannot spare either member.

**Siblings.** A voter's node that keeps restarting, or that hears no replies, is not silent either, and the same rule covers it.

**Cost.** In this case commits wait for the slow successor until the old voter has been removed, which is the short pause that the other bug describes.

**Test.** `TestASlowSuccessorGetsItsVoteThoughTheMemberThatItReplacesHasReturned` in `internal/node`, which failed before. The tester's script and its control pass.
