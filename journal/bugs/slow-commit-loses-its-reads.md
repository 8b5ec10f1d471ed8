# slow-commit-loses-its-reads

Status: fixed.

**Found by** the independent tests of the new reads and of operations, by models.

**How it showed.** Of 40 parallel edits by one session, some got `unread_target` for a shard that had just been fetched. On slow nodes, blind commits got it too.

**Cause.** Replicas kept a replaced read for a second. If a commit took longer while its siblings replaced reads, its own could no longer be proved complete. A script gives both answers so. The runs that first showed them were not traced.

**Fix.** A session keeps its last 256 replaced reads for 5 s, which outlasts a commit that is answered in time. Reads that a reset or scope `commit` has retired are still kept for a second, since every commit of that scope retires some.

**Cost.** Up to 256 more records in memory for an active session.

**Test.** `TestACommitThatWaitsForSecondsBesideItsSiblingsIsAccepted` in `internal/node` failed before.
