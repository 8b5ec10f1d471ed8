# deputy-of-a-deputy

Status: fixed. Release 8 has it.

**Found by** seed 401064 of the simulation, at `e4ba0184`.

**How it showed.** A node won a term that had been won before, with a log that lacked acknowledged commits. Only one disk was old, so that broke the promise.

**Cause.** It takes three members, two [clean stops](../clean-stops.md) and partitions.

1. B stops with A as its deputy. It starts again, but does not reach A, so it has no proof.
2. C stops, and hears only B, so B is its deputy.
3. C starts, and reaches only A. A answers for B, so C has word from every voter. It runs without its deputy, and commits with A.
4. A's disk is put back, and it reaches only B. B answers for C, since it knows of no later run. A and B elect a leader.

The rule already said that a node whose stop note names another speaks for nobody. The code asked that about the node which it answered, here A, and not about the one which it spoke for, here C.

**Fix.** A node takes a farewell only if it may testify about its sender at that moment.

**What would not do.** To ask at each reply, and about the absentee. In step 4 A's old disk also confirms B's stop note, and B would then speak again.

**Why the exploration missed it.** Its scopes had two stops and an old disk with one election, or one stop with two elections. This needs two of each. With that scope it finds the history after 1.1 million worlds.

**Cost.** In such a chain of stops, a third member with no proof waits for C itself.

**Test.** `TestADeputyThatHasADeputyAnswersForNobody` in `internal/core/rejoin`, and 18 more scopes under `-all-stops`.
