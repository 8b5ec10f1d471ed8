# wait-outlives-token

Status: fixed.

**Found by** the independent test of access and tokens, by a model.

**How it showed.** `GET /v1/session?wait=30` was answered with names and versions from 12 s after its token had been revoked, or had expired.

**Cause.** A request kept the grant that it had looked up at its start, however long it then waited.

**Fix.** A grant knows which token it came from, and can be asked whether it still holds. That is a lookup in the node's copy of the table, which is fetched first if it is too old to trust.
A wait asks at each of its polls and after each look at the session.

**Siblings.** Every other wait had the same fault. A read or a listing now asks once it has been recorded, so one that was held for a hot shard shows nothing and counts as not delivered.
A commit, an agent's or an operator's, asks each time that it has been judged, which is after its turn. A change of the tokens is checked against the very table that it replaces,
so a revoked admin token cannot leave an heir. For streams see [backup-outlives-token](backup-outlives-token.md).

**What is not asked again.** A commit that has been sent to the leader cannot be called back. A reset, a change of the settings and the removal of a node are not checked again while they wait for a leader.

**Cost.** One lookup in a map and one reading of the clock for each read and each commit that has a token.

**Tests.** `TestAWaitEndsWithItsToken`, `TestAReadThatIsHeldDoesNotOutliveItsToken`, `TestARequestThatWaitsForTheClusterDoesNotOutliveItsToken` and `TestARevokedAdminTokenIssuesNoOther` in `internal/server/httpapi`.
