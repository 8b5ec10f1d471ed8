# suspended-agent-commits-after-lift

Status: fixed.

**Found by** the independent check of a record under faults, by a model.

**How it showed.** After a vouch that lost reads, all tokens were suspended, so live agents got only 401s. The operator lifted the quarantine and resumed the tokens. Their plans on the lost reads got 200, 3 of 3.

**Cause.** The quarantine was told of a session only once its request had been identified without a problem.

**Fix.** It is told whenever [the session is known](jwt-expiry-drops-cancellation.md), whatever the answer.

**What is left.** An agent whose requests all name no session that the node can work out, as with an unknown path, counts as silent.

**Test.** `TestTheQuarantineRemembersASessionWhoseTokenHadEnded` in `internal/server/httpapi`.
