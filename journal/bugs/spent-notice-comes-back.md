# spent-notice-comes-back

Status: fixed.

**Found by** the independent test of [the roll call](../roll-call.md), by a model. No release had it.

**How it showed.** A notice got 202 after 160 ms, and stopped one call. It stopped another with the same ID 135 s later.

**Cause.** The nodes are told of a notice that has waited 50 ms for the log, and keep it for ten minutes. Its session keeps it for two. After that a commit took it for one that had never been logged.

**Fix.** A node that logs such a notice, or finds it in a commit's view, tells all the others so. Each notice has a random number, so that this ends no other with the same ID. That took the place of each node's own list of the notices that it had logged.

**Cost.** There is one more message to each node for each such notice. A node that has refused a notice goes on trying to log it, and does not learn when it has. The other nodes [look for it in the log](kb11-lost-cancellation.md) within a minute. If they cannot, it can still stop a second call.

**Test.** `TestSpentNoticeDoesNotComeBack` in `internal/node`.
