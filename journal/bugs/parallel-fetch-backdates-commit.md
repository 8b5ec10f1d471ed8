# parallel-fetch-backdates-commit

Status: narrowed, still open.

**Found by** the simulation: seed 554 at `cbef87f3`, with no fault.

**How it shows.** A session fetches one shard at two nodes, and commits once the second fetch is answered. The first is answered 7 ms later. The rejection, which had other grounds too, names the read that the second had replaced.

**Cause.** A commit that came before the answer of a replacing fetch is [judged from before that fetch](kb8-first-byte-window.md). So it also loses the help of any later fetch that its agent did have.

**Fix.** The commit is not judged from before that fetch if a later one of the same shard or part stands for it. That one must have been written before the commit arrived, and be known to have been delivered.
The checker's excuse for this shape is gone.

**Failed attempt.** The first form let any such fetch stand. But one that arrived before the rejection replaces nothing, though it is recorded later, so a stale commit passed in a test. A node's word of an answer now says whether it arrived after the last decision.

**A second narrowing.** In seed 108 the fetch in flight was of another shard, whose stale read was a true ground. The rejection also named a shard that the agent had fetched again in time.
A rejection now leaves such shards out if it names any other. No verdict changes. Its test is `TestARejectionForAFetchInFlightNamesNoShardThatWasFetchedInTime`.

**What is left.** The commit still loses the help of a later fetch of another shard, or of a listing. So it does if a node misses the roll call, or if the first fetch's receipt is logged before the second's.
To mend those, the span would have to be widened for one shard only. That was not built: a view, its decision and rule 12 all go by one span.

**Cost.** One rejection, in those cases. An agent that reads again gets through.

**Test.** `TestAFetchHelpsACommitThoughAnEarlierOneOfItsShardIsStillInFlight` and `TestAFetchFromBeforeTheRejectionDoesNotStandForOneInFlight` in `internal/node`. `TestAFetchHelpsACommitThoughANeedlessOneOfAnotherShardIsStillInFlight` is marked.
