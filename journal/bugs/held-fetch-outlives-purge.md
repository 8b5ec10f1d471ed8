# held-fetch-outlives-purge

Status: fixed.

**Found by** the independent test of [redaction](../redaction.md), by a model.

**How it showed.** Fetches of a line with a password waited at a paused node while the shard was purged. They were recorded when the node resumed, and the password stayed in the files behind a clean status: 4 runs of 4.

**Cause.** Such a read has the purge's own version, and came after its partition's first round. The second took only the questions about earlier versions.

**Fix.** A question that has waited for a second, at a node that was without a leader, first asks whether its shard has been purged since its first byte. If so it gets 503, and is not recorded.
Any other is recorded within a request's time. So the second round now waits that long, and takes every question once more.

**What lost.** Rounds that wait for every gateway would put off all wiping for as long as one node is down.

**The simulation** had dropped a secret from its search when the read that quoted it got no answer, which was looser than before. The question now has a secret of its own.

**Cost.** A wipe begins 6 s later. A client that repeats the question after the 503 asks it anew, and that is kept like any read.

**Test.** `TestAQuestionThatWaitsAcrossAPurgeIsNotKept` in `internal/node`.
