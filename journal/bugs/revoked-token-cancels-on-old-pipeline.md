# revoked-token-cancels-on-old-pipeline

Status: fixed. It was never released.

**Found by** the independent test of the fixes to tokens, by a model.

**How it showed.** On a connection that had never been idle since before a revocation, the revoked token's cancellation got 401 and was heeded.

**Cause.** A pipelined request has the date of the first in its pipeline. That early bound is the safe one for a commit, and [was also used](ended-token-forgets-first-copy.md) to say whether the token had been in force.

**Fix.** That goes by when the head's last bytes came.

**Test.** `TestARevokedTokenCancelsNothingAtTheEndOfAnOldPipeline` in `internal/server/httpapi`.
