# colon-locks-out-metrics

Status: fixed.

**Found by** the independent test of the fixes to delivery and naming, by a model.

**How it showed.** After the fix of [colon-merges-sessions](colon-merges-sessions.md), a scraper that sent another service's Basic credentials, with a colon in the password, got 400 on `/metrics`, `/v1/cluster` and the dashboard.

**Cause.** Credentials are read in one place for every request, and I refused the colon there, also for requests that have no session.

**Fix.** Only a request that needs a session is refused.

**Siblings.** The public routes read no credentials.

**Cost.** None.

**Test.** `TestAColonInAPasswordIsIgnoredWhereNoSessionIsNeeded` in `internal/server/httpapi`, which failed before.
