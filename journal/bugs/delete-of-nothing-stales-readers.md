# delete-of-nothing-stales-readers

Status: open.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** One session got 404 for `lock`. Another deleted `lock`, which still did not exist. The first one's next commit got `stale_read`, and passed after one more fetch.

**Cause.** Every accepted write makes a version, even a delete of nothing.

**Attempt.** The gateway accepted such a delete and made no revision, once with rule 5's read and once without. Both times the deleter's next write, which named the version that its answer had given, got `stale_read` with a current version of 0.
Every accepted commit answers with `Shard-Version`, and under rule 5 that is the version which it made. So this only moves the needless rejection to the deleter. Without rule 5's read, nothing would record that the deleter knows the shard to be absent, which would be a wrong accept.
The record of commits would also have to leave the write out, or a continuous backup would have a version that the cluster lacks.

**What is left to try.** Keep the version, and let a read of an absence stay current across versions that are all deletions. That changes what the leader and the replicas count as stale, and absent, present and absent again must remain a change.
It was not built, because it would weaken the contract, by which a delete makes a version and a read is stale once its shard has a newer one.

**Test.** `TestADeleteOfNothingRejectsNoReader`, which is marked as expected to fail. It first checks the two things that a fix must keep.
