# second-trust-moves-session

Status: fixed.

**Found by** an independent test, by a model.

**How it showed.** An agent's session came from its trust's `--session`. A second trust with another one silently gave it an empty session.

**Cause.** Only the holders of the matching trusts were compared.

**Fix.** Their sessions are compared too, and the JWT gets 401 if they differ.

**Tests.** `TestAgentsWorkWithTheJWTsOfATrustedIssuer` in `cmd/readgate`.
