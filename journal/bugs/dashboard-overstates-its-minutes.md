# dashboard-overstates-its-minutes

Status: fixed.

**Found by** the independent test of the dashboard, by a model.

**How it showed.** The wasted attempts of "the last five minutes" lacked up to one of those.

**Cause.** A node counts them by the minute, and the fifth has only begun.

**Fix.** The page, the header and the metrics' help say 4 to 5 minutes. Finer periods would multiply the tables that each survey adds up.

**Test.** `TestAFleetThatWastesMostOrANodeThatStandsStillIsNotHealthy` in `internal/server/monitor`.
