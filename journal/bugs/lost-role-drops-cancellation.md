# lost-role-drops-cancellation

Status: fixed.

**Found by** the independent test of the fixes to tokens, by a model.

**How it showed.** One of an agent's JWTs lacked its group, and the next had it again. The upload and the cancellation that got 401 in between were forgotten, 6 times of 6. So were those with a token that had just been revoked.

**Cause.** [The session of a refused request](jwt-expiry-drops-cancellation.md) was worked out only if all of a trust's claims matched.

**Fix.** The issuer's signature and the claims that name the client are enough, since [nothing else chooses a holder](jwt-audience-follows-role.md). A [revoked token](ended-token-forgets-first-copy.md) is remembered for an hour.

**Cost.** Whoever gets a JWT from a trusted issuer, fits a trust's `sub`, `azp` and `client_id`, and knows a session's name can cause it needless rejections. The audience is no longer checked a second time, by the library.

**Test.** `TestATokenThatHasEndedStillSaysWhoseItIs` in `internal/server/access`.
