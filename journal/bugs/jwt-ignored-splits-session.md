# jwt-ignored-splits-session

Status: fixed.

**Found by** the independent test against the specifications, by a model.

**How it showed.** A node that needed no token ignored a trusted JWT, and another that needed one did not. The agent read as `bob` and committed as `planners/bob`, and its stale plan passed.

**Cause.** Where no token is required, only what looks like ours is judged, since agents send other services' keys. A JWT's form does not tell.

**Fix.** The table tells. A JWT is the request's token if its issuer is trusted, and the node fetches the table if its copy is over a second old. The audience does not count, since [it can change](jwt-audience-follows-role.md).
Only [trusts of version 10](upgrade-moves-jwt-session.md) count. The table keeps the issuer and audience of each of those for good. Otherwise a revocation would turn its agents into nobody, with an empty session and every right.
A connection does not repeat what it made of a head with an ignored JWT.

**What lost.** Judging every JWT would refuse fleets that send another service's. Remembering the issuer alone would leave no way to undo a trust that was given by mistake.

**What is left.** A new trust moves the agents that were already sending its JWTs, so they must be stopped first.

**Cost.** A JWT of a trusted issuer for another audience gets 401 where it was ignored. A request with any JWT needs the table's partition.

**Test.** `TestAJWTHasOneSessionWhetherOrNotItsNodeNeedsAToken` in `internal/server/httpapi`.
