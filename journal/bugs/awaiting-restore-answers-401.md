# awaiting-restore-answers-401

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A cluster that awaited its restore told an agent that its token was "unknown or revoked", and to stop. The docs promise a 503, and the token worked once the restore was over.

**Cause.** The token was looked up in a table that the restore had yet to bring, before the gateway could refuse the request.

**Fix.** While a restore is awaited, an unknown token gets the same 503 as a known one. The node asks that before the look-up, since the restore may end during it.

**Siblings.** The operators' paths keep their 401, so that a `restore` with a wrong token fails at once.

**Cost.** An agent with a wrong token learns so only after the restore.

**Test.** `TestNoAgentIsToldToStopWhileARestoreIsAwaited` in `internal/server/httpapi`, which failed before.
