# full-node-panics-on-expect

Status: fixed.

**Found by** the independent test of the fixes to retries and notices, by a model.

**How it showed.** A node at `--max-connections` died of a nil dereference when it got a short MCP post with `Expect: 100-continue`. No release has the bug: it came with the fix of [kb11-lost-cancellation](kb11-lost-cancellation.md).

**Cause.** A request's context is part of its pass, and leaving cleared the whole pass. A post that may be a notice leaves its pass and is then read, and with that header it waits on its context first.

**Fix.** A pass keeps its context when it enters and when it leaves. So a request can use its context until it has been concluded, whoever dismisses it. The script now gets the refusal for a call, and 202 for a notice.

**Siblings.** A post that was refused for want of memory took the same path. A request that was turned away also had a cleared context while its refusal was held back.

**Cost.** None.

**Tests.** `TestABusyNodeAnswersPostsThatAwaitContinue` in `internal/server/httpapi`, which panicked before, and `TestAPassKeepsItsContext` in `internal/gateway/admission`, which failed.
