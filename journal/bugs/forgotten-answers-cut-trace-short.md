# forgotten-answers-cut-trace-short

Status: fixed.

**Found by** the independent test of the fixes to dropped answers and refusals, by a model.

**How it showed.** [kb9-lost-answer](kb9-lost-answer.md) listed it as a limit of the idea, though a node with more memory would not have it. A client drops a first fetch at a node that then takes over 150 ms to answer, and commits at another. If any sound node has written 32,768 answers since that fetch, the blind write is accepted.

**Cause.** A commit finds a fetch's node by asking all of them, and each remembers only its last 32,768 answers. A node that has forgotten may be the one, and its agents are promised an answer within 250 ms. So the commit stops waiting for the slow node after 150 ms.

A record's [grounds](grounds-are-not-traced.md) are bounded too. If a text rests on over nine fetches, some are not traced, and a commit may wait only 50 ms for their node.

**What lost.** To wait the full 500 ms would break the promised time for the agents of every busy, sound node. A larger ring only moves the bound.

**Fix.** From version 9 on [a fetch names its node](../undoing.md#a-fetch-names-its-node), and so does each ground. A commit waits for that node, and needs no memory of answers. Grounds that have been merged name their node if they share one, and otherwise the commit waits for all. A fetch of version 8 is traced as before.

**Cost.** Two bytes in each fetch's event, and one in its stored record.

**Test.** `TestCommitWaitsForItsFetchsNodeThoughAnotherHasForgottenItsAnswers` failed before. It finds the plant `fetch-names-no-node`.
