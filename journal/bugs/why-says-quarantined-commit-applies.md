# why-says-quarantined-commit-applies

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** After the restore of a cluster in observe mode, `why` and the dashboard said that a session's commits are applied all the same. They got 410. The page also said that lifting the quarantine would end that.

**Cause.** Both showed observe mode without regard to the quarantine, which holds in that mode too.

**Fix.** The node does not report observe mode for a session that the quarantine refuses, and the page says what a lift does. It costs nothing.

**Test.** `TestWhyPromisesAQuarantinedSessionNoObserveMode` in `internal/server/httpapi`.
