# token-refresh-panic

Status: fixed.

**Found by** the independent test of nodes under strain, by a model.

**How it showed.** A node that was paused for 0.3 s while a request refreshed its table of tokens panicked on resuming, on a timer's goroutine.

**Cause.** To spare an allocation, a request's context is part of the pooled request, and is zeroed when that ends. The refresh made a child of it with a timeout.
A timer that has fired unhooks its context from the parent on a goroutine of its own, even if `cancel` has returned meanwhile. After a pause that could come after the request's end.

**Fix.** The store of tokens makes its short contexts from the request's deadline, and not from its context, so no caller can hand it a parent that it would outlive.

**Not done.** Allocating each request's context would remove the whole hazard, but a test requires that admission allocates nothing for a usual read. The rule is now stated at `Pass.In`.

**Siblings.** I read every `context.With...`, `context.AfterFunc` and `errgroup.WithContext` in the server, the gateway, the replicas and the RPC layer. Only these two had a timer under a request's context.
A listing's `errgroup` is a child of one, but has no timer and is cancelled before the listing returns. Operators' routes have contexts that are not pooled.

**Cost.** None.

**Test.** `TestARefreshLeavesNoTimerOnTheRequestsContext` in `internal/server/access`. It does not wait for the race: it checks that the request's context cannot be reached from the timer's.
