# feed-through-proxy-needs-step

Status: fixed.

**Found by** the independent test of the fixes to credentials, by a model.

**How it showed.** A consumer of the feed had a token that only reads, no session, and the node as its HTTP proxy. The release served it. After the upgrade it got 407, and the changelog had no step for it.

**Cause.** That is the cost of [feed-unrecorded-before-407](feed-unrecorded-before-407.md), which only the journal gave.

**Fix.** The changelog has the step, which works before the upgrade too: put the token in the proxy's URL, with no user name. docs/history.md says the same.

**Not taken.** The node cannot serve it as before. Its request is the same as the first one of an agent that names its session only after a 407, whose page must be recorded.

**Cost.** None beyond that step.

**Test.** `TestTheFeedAsksForTheProxysCredentials` in `internal/server/httpapi` takes the step.
