# applied-take-gets-401

Status: fixed.

**Found by** an independent review of the code, by a model.

**How it showed.** A token expired after its take had been ordered, and before the fetch that answers it. The client got 401, which says that nothing was applied, and the task had been moved for nobody.

**Cause.** Every fetch checks its token again before it shows content, and the take passed that refusal on.

**Fix.** Any failure after the take is ordered is a 503, which says that the take was made. The content is still withheld. A replay with another token of the holder gets it.

**Test.** `TestATakeThatWasAppliedGetsNo401` in `internal/server/httpapi`.
