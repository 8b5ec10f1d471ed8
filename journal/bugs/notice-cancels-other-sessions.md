# notice-cancels-other-sessions

Status: fixed.

**Found by** the independent test of [the roll call](../roll-call.md), by a model. No release had it.

**How it showed.** Under `--session-header`, a node that had just started gave 503 to one cancellation. For ten minutes, every other session with the same token lost its own call with that ID, at every node: 60 of 60.

**Cause.** The node lacked the cluster's naming, so it told the others of the notice under its token and no name. Every commit whose session depends on the naming looked under that sender too, and logged the notice as its own.

**Fix.** A commit acts only on doubts that were filed under its own token and name. Any other notice takes effect once its node has identified it. The script now shows 0 of 60.

**Failed attempt.** That alone lets the right session's commit overtake the notice at the node that keeps it, and be accepted. So that node again holds the commits that may be the notice's sender's, until it has identified the notice.

**Cost.** Until version 9, a commit at another node could overtake such a notice until then. That was part of [kb11](kb11-lost-cancellation.md).

**Test.** `TestANoticeAtANodeWithoutTheNamingCancelsOnlyItsSessionsCall` in `internal/server/httpapi`. It fails without either half of the fix.
