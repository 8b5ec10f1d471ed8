# forgotten-answers-cut-trace-short

Status: open.

**Found by** the independent test of the fixes to dropped answers and refusals, by a model.

**How it showed.** [kb9-lost-answer](kb9-lost-answer.md) listed it as a limit of the idea, though a node with more memory would not have it. A client drops a first fetch at a node that then takes over 150 ms to answer, and commits at another. If any sound node has written 32,768 answers since that fetch, the blind write is accepted.

**Cause.** A commit finds a fetch's node by asking all of them, and each remembers only its last 32,768 answers. A node that has forgotten may be the one, and its agents are promised an answer within 250 ms. So the commit stops waiting for the slow node after 150 ms.

A record's [grounds](grounds-are-not-traced.md) are bounded too. If a text rests on over nine fetches, some are not traced, and a commit may wait only 50 ms for their node.

**Attempts.** None has been built. To wait the full 500 ms would break the promised time for the agents of every busy, sound node. A larger ring only moves the bound. The fix is to keep the serving node in each settled read and ground, so that nothing need be asked. That changes what is stored for every read.

**Test.** `TestCommitWaitsForItsFetchsNodeThoughAnotherHasForgottenItsAnswers`, which is marked as expected to fail.
