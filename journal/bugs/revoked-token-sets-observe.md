# revoked-token-sets-observe

Status: narrowed, still open.

**Found by** the independent test of the fixes to replicas and tokens, by a model.

**How it showed.** `cluster set --observe` waited in a node that was cut off. Its token was revoked meanwhile, and the change was applied when the link came back. With `--timeout 20s`, so were an agent's commit and a reset, and once in five runs a `put`.

**Cause.** The token was not checked after the wait for the leader.

**Fix.** A change of the settings, and the lifting of a quarantine, check the token again once the leader has answered.

**What failed.** Checking it in the `Err` of the change's context would have covered every message of every change. Its test hung under the race detector. The cause was not traced, so that was taken out.

**What is left to try.** A cut that begins just after that check, `cluster remove`, the end of a restore, a reset, and a commit that is being sent again. The last two need a `--timeout` above the 5 s of a revocation, except for an operator's writes.

**Tests.** `TestAChangeOfTheSettingsDoesNotOutliveItsToken` in `internal/server/httpapi`. `TestAResetDoesNotOutliveItsToken` is expected to fail.
