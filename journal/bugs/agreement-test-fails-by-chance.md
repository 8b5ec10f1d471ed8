# agreement-test-fails-by-chance

Status: fixed.

**Found by** CI, on a commit on which it had passed before.

**How it showed.** `TestReplicasAgreeOnSessionsAndKeys` drew two fetches of a shard, a write and a restart. The replica then showed a crowd of 0, and the model one of 2.

**Cause.** The test was wrong. A crowd is a hint for operators that is never stored, and no verdict depends on it. The simulation's audit already left it out. A run draws 100 cases, and few have that shape.

**Fix.** The test lets a replica lose a crowd, and still requires one that is shown to be the model's. Storing the hint would have changed every record's format for nothing that a user sees.
Fixing the seed would have hidden the next such failure, so the seeds stay random.

**Siblings.** Every property test was then run for thousands of cases, and the three slowest for 15,000 to 30,000. That found [question-prunes-on-one-replica](question-prunes-on-one-replica.md).

**Cost.** None.

**Test.** The same, with `-rapid.seed=4693557438314145996`, which failed before.
