# upgrade-moves-jwt-session

Status: fixed. It was never released.

**Found by** the independent test of the fixes to tokens, by a model.

**How it showed.** No node of release 9 needed a token, so all ignored an agent's trusted JWT. At an upgraded node the agent had its holder's session, which was empty, and its stale plan passed, 6 times of 6.

**Cause.** The fix of [jwt-ignored-splits-session](jwt-ignored-splits-session.md) renamed sessions as soon as the program ran.

**Fix.** It applies only to an issuer that has been given a trust since `finalize`. The manual already says to stop agents before a new trust moves them.

**What lost.** Waiting for `finalize` only moves the moment. Refusing such JWTs would stop a fleet that has followed the manual.

**What is left.** A trust from release 9 keeps the old bug, between nodes that differ in `--tokens`, until it is given again.

**Test.** `TestOnlyATrustOfVersion10MakesAJWTATokenWhereNoneIsNeeded` in `internal/server/access`.
