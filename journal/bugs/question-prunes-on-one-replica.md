# question-prunes-on-one-replica

Status: fixed.

**Found by** running every property test for many thousands of cases, after one of them had failed CI by chance. `TestACutoffPrunesAsIfAtOnce` failed once in about 19,000 cases, and CI draws 200.

**How it showed.** In a restore's quarantine, a session was reset, left idle past a cutoff, and asked about. After the quarantine the replica that had been asked showed it as pruned. The others would show it as new.

**Cause.** A session that a replica does not know counts as lost in quarantine. For one that was forgotten but still in the cache, the question wrote that into the cached state, which could then be saved.
So whether a commit got 410 depended on which replica judged it. It erred toward refusal.

**Fix.** A question makes its view from a state of its own. Only events, which all replicas apply, mark a session as lost.

**Siblings.** The other things that a question does to a cached session, pruning and forgetting it, follow from the cutoff alone. The question for a gateway's copy is not answered in quarantine.

**Cost.** None.

**Test.** `TestAQuestionInQuarantineLeavesASessionAsTheOtherReplicasHaveIt` in `internal/replica`, which failed before.
