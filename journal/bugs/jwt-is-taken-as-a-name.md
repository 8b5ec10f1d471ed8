# jwt-is-taken-as-a-name

Status: fixed.

**Found by** an independent test, by a model.

**How it showed.** A trusted JWT was accepted as the name of a session or a shard, and `history` showed it. A JWT with white space in its JSON was not hidden in logs, or not recognised at all.

**Cause.** Names were searched only for issued tokens, and a JWT's form was taken to begin with a brace and a quote.

**Fix.** A name is refused if it has a JWT that some trust is for. Other JWTs may still name sessions, as a cookie does. The form allows white space.

**Tests.** `TestAgentsWorkWithTheJWTsOfATrustedIssuer` in `cmd/readgate`, and `TestAJWTWithWhiteSpaceWorksAndIsHidden` in `internal/server/access`.
