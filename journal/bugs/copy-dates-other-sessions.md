# copy-dates-other-sessions

Status: fixed.

**Found by** the independent test of [the roll call](../roll-call.md), by a model. No release had it.

**How it showed.** Under `--session-header`, a node that had just started gave 503 to a commit with the key `step-1`, and later restarted. At the other nodes, 20 of 20 other sessions that used that key got `unread_target` for a shard that they had just fetched.

**Cause.** As in [notice-cancels-other-sessions](notice-cancels-other-sessions.md), the copy was filed under a token and no name, and all those sessions matched it.

**Fix.** A commit is dated only by other nodes' copies that have its session, or its own token and name. The script now shows no rejection.

**Cost.** Such a copy dates a retry at another node only once its own node has identified it. That is part of [kb7](kb7-retry-after-503.md).

**Test.** `TestACopyAtANodeWithoutTheNamingDatesNoOtherSessionsCommit` in `internal/server/httpapi`.
