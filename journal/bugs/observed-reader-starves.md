# observed-reader-starves

Status: fixed.

**Found by** the independent test of the read rules, by a model.

**How it showed.** In observe mode an agent that had read 9,000 shards, which teammates were writing, got 503 for half a minute on a write that nobody contended.

**Cause.** An observed commit is an accept, so each round had to prove that none of its fresh reads had moved. Some always had, and each try took longer than the last.

**Fix.** Once such a commit has been checked and has a stale read, it claims only its own targets. Its verdict cannot change, and a rejection is treated in the same way.

**Siblings.** An observed commit with no stale read is sent back by the first that moves, and then has one. A refusal, such as a 412, takes the same path.

**Cost.** The stale reads that its answer names, and the estimate for scope `commit`, are as of its check and not of its position.

**Test.** `TestAnObservedCommitDoesNotChaseItsOtherReads` in `internal/node`.
