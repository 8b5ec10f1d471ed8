# why-hides-operators-writes

Status: fixed.

**Found by** the independent test of access and tokens, by a model.

**How it showed.** With a launcher's token, `why` said `written by *` where the agent's own 409 said `(put)`.

**Cause.** The writer's name was made fit to show twice. The second time, `(put)` looked like a session of nobody's, and was hidden.

**Fix.** A change keeps the raw name until it is redacted. A rejection's cause says whether its writer is the system, so a real session that is named `(put)` stays hidden.

**Siblings.** The other callers of `Grant.Describe` give it raw names.

**Tests.** `TestALauncherAsksWhyOfItsOwnSessions` in `cmd/readgate`.
