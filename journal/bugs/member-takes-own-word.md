# member-takes-own-word

Status: fixed.

**Found by** the independent test of the fix of [far-node-misses-first-copy](far-node-misses-first-copy.md), by a model. Release 9 has it too.

**How it showed.** A follower of three nodes lost the packets of its questions for a few seconds, while its submissions got through. A keyed PUT had broken off at the leader. Its retry at that follower got 200, 16 times of 16.

**Cause.** A flagged commit that hears too few members goes on after a second, if one has given its word. A node that is a member counted itself, though it knew nothing. Among three nodes every node is one.
We had seen that when we wrote the fix, and had taken it for a case of two faults.

**Fix.** A member counts itself only if it has been told of a copy of the commit. Otherwise the commit waits for another, or gets 503.
Never to count itself failed `TestRetryIsDatedByAFirstCopyAtAnotherNode`, in which such a member rightly rejects the retry.

**What is left.** A commit may have had two earlier copies, of which such a member has heard only the later. That is within [kb7](kb7-retry-after-503.md).

**Test.** `TestMemberThatHearsNoOtherDoesNotTakeItsOwnWord`.
