# refusal-is-no-read

Status: fixed.

**Found by** the independent test of the manual, by a model.

**How it showed.** An agent tried to create a lock and was refused, since it existed. The holder deleted it. The agent then wrote "the job is taken", and was accepted.

**Cause.** Only fetches and the two 409s of blind writes were recorded. An `unread_target`, a 412 and a 422 tell of a shard too, and the manual only warned of that.

**Fix.** Each records a read before its answer, and so does its replay. [The list of all answers](../answers.md) found two more: the `stale_read` for a write's `version`, and a take's `name_in_use`.
The next fetch of the shard replaces that read, and so does a commit that writes it. The checker now follows these reads too.

**What failed.** A read of the whole shard for `unread_target` made readers of parts stale at every change. It now asks only whether the shard exists.

**Cost.** A refusal that tells something new takes one more round of Raft. An agent that gives up on a shard, and commits elsewhere after that has changed, is rejected once.
The mark on the read and the question `exists` need version 8. Until then [a refusal is no read](obeyed-refusal-costs-more.md).

**Tests.** `rule01-refusals-are-reads.txt` and `version7/reads.txt` in the gateway's scripts, and the checker's `TestARefusalIsARead`. Five older scripts now expect the new read in a session's list.
