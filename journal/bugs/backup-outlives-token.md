# backup-outlives-token

Status: fixed.

**Found by** the independent review of the design, by a model.

**How it showed.** A backup ran to its end 8 s after its token had been revoked.

**Cause.** The operators' routes checked the token once, before their handler.

**Fix.** The writer that all those routes answer through asks whether the token still holds, before each part of a stream and before a whole answer to a GET.
A stream is then cut short, which the command reports, and a whole answer becomes a 401. That covers exports, profiles and the dashboard too.
The answer to a change is still given, since the change has been made. The pages that show a node's health keep their documented exception.

**Cost.** A backup whose node cannot fetch the table of tokens for a minute fails.

**Tests.** `TestAStreamEndsWithItsToken` and `TestALateAnswerOfAnOperatorsRouteIsNotShownToAnEndedToken` in `internal/server/httpapi`.
