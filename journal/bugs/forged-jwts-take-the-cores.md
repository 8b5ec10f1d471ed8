# forged-jwts-take-the-cores

Status: fixed.

**Found by** the independent test of limits, by a model.

**How it showed.** 6,000 connections sent a JWT with a wrong signature. Other agents waited up to 3.8 s, and one got 503. Signatures took 71% of the node's CPU.

**Cause.** A refusal checked its JWT against every key up to five times. Thousands of requests woke together from the wait for the table or the issuer, and each then took a core.

**Fix.** A trust's signatures are checked one at a time, and after a wrong one the latest request goes next, as for S3. A wrong signature is remembered until the table changes. [The waits are bounded](token-waits-are-unbounded.md).
A request whose time ends before its signature's turn gets 503 and not 401, since it may be a first copy with an expired JWT.

**Result.** In three runs each, with three nodes on two idle cores, other agents' longest wait fell from 2.1–2.8 s to 0.39–0.46 s. That of a new and sound JWT fell from 2.2–3.3 s to 0.32–0.39 s, and the node's CPU time was halved.

**Not changed.** A refusal still decodes the JWT's claims several times, which is a third of what it now costs.

**Cost.** A node checks new JWTs of one trust on one core.

**Test.** `TestAWrongSignatureIsCheckedOnce` in `internal/server/access`, which failed before.
