# jwt-last-key-never-withdrawn

Status: fixed.

**Found by** the independent test against the specifications, by a model.

**How it showed.** An issuer published an empty set of keys, and JWTs under its old key went on working.

**Cause.** An empty set was an error, and an error keeps the known keys.

**Fix.** Only `token trust` refuses an empty set, and a renewal stores it. If the table has no room for the new keys, the withdrawn ones are still dropped.

**A wrong step.** `"keys": null` was first taken for no set at all. An issuer in Go writes just that, as the test's did. Only a missing member is an error now.

**Test.** `TestAnIssuerCanWithdrawItsLastKey` in `internal/server/access`. The full table has no test.
