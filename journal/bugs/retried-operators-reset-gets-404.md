# retried-operators-reset-gets-404

Status: fixed.

**Found by** a model that tested the new route before any release had it.

**How it showed.** `DELETE /v1/admin/session` with an idempotency key got 204, and its retry got 404: "there is nothing to reset". A launcher that had lost the first answer was told that its name was wrong.

**Cause.** The route looked at the session's reads before it looked at the key, and the first copy had ended them.

**Fix.** The refusal is now part of the reset's own judgement, which a key's outcome comes before. That also saves the route a look at the session.

**Tests.** `TestARetryOfAnOperatorsResetGetsItsFirstOutcome` in `cmd/readgate`.
